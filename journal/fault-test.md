# The fault test

Subject: Tests. Status: current.

## Cutting links without privileges

The test must cut any direction between any two local nodes, in an ordinary user's build.

| Option | Verdict |
|---|---|
| Network namespaces with nftables | Real packet loss, but needs root and two more packages. Not built; `faults --url` covers real networks instead |
| A fault switch inside the node's transport | Test code in the product, and it would bypass the very time-outs under test. Not built |
| One relay in front of each node | Cannot tell callers apart, since TLS hides the certificate and all come from 127.0.0.1, so no one-way cuts |
| **A relay for each pair, chosen by a hosts file** | Nodes advertise `localhost`, and `-Djdk.net.hosts.file` maps it to another loopback address in each JVM. No change to the node |

Clock jumps use libfaketime on the wall clock alone, for the same reason. It is optional, as it is not Java.

## The calm run is the engine

Promise 6 names `replay`, a calm cluster and a broken one. Running a second, calm cluster would double the time, so the reference is the
engine in the test's own process, on the same timetable. A bug in the engine is thus in both; the score against the truth covers that.

The load has no fixed length, because recovery has none. It ends when the faults do, and a fleet cut short is identical to a shorter fleet.

## What it found

| Run | Finding | Outcome |
|---|---|---|
| Seed 1, 24 faults | One alert in 14,825 had another `decided_seq` than in the calm run. Two positions were lost, so after 15 s the calm engine believed a held one, which raised no alert. In the cluster that timer stood still for a failover. Neither log showed `presumed` | The engine now commits a presumption only if it raises an alert |
| Seed 2, growing to 6 | A shard had no owner for over 3 minutes with three of its four replicas up. Its leader had died while adding the fourth | Fixed: a joining replica now votes |
| Seed 3, 22 faults | A rebuild never finished after the newcomer was killed while being added | Fixed in the transport: Ratis gives up on a newcomer only when idle or answered |
| Seed 4, 50 faults | The log had grown between its first and second reading | The test was wrong. Dated edits are sent ahead, and some took effect after the load had ended. Edits now stop 15 s before it |
| Seed 6 | A node stopped opening replicas. A thread dump showed Ratis's log closing under its write lock, and joining an eviction thread that wanted the same lock | That thread is now ended first (`CacheEviction`), in the callback that precedes every closing |
| Seeds 6 and 8, 50 and 55 faults | 2 and 19 devices differed from the calm run, by late positions and presumptions | The test was wrong. Faults in a row kept a shard down for 71 and 85 s, edits were sent only 30 s ahead, and the load waited for them for 41 and 56 s. Edits now go up to 2 minutes ahead, and the generator's lateness is on the last line |

The first two stuck shards needed a second fault in the middle of a membership change. A schedule that waits for health between faults would
have met neither, which is why only the faults that damage a disk wait.

At first any `presumed` alert excused a device from promise 6. That would have passed a cluster whose outages make reporting devices look
silent, the very thing that the promise forbids. A presumption is now excused only if the calm run made one too, or if one of the
device's next five positions really was lost or delayed.

A benchmark of the storm found one more. I guessed that 1% of backlogs would wait out the 60 s, those that lose an end. Counting showed
4,491 of 15,885 backlog alerts doing so: any one position lost inside a live-first or newest-first backlog kept the outage's wait running.
The wait stays, because a shuffled or slowly retried backlog would otherwise get other ids, and a tracker can end it with `floor`. The
simulated ones do not send `floor`, which would have flattered the figure, so `bench` prints the last acknowledgement and the last alert apart.

## On separate machines

Three machines of 2 cores took `faults --url` for 470 s (seed 41, scale 0.005) through five power losses, three of them of all nodes at
once, four partitions, a destroyed node and a freeze. All 2,495,997 positions came back, and 195,395 alerts matched the calm run, apart
from two devices of which something was presumed. After a power loss of all nodes, service returned about 20 s after the processes started.

Six single faults under `bench day --scale 0.02` delayed the alerts sent as they struck by 1.1 to 1.6 s. A few alerts sent some seconds
later took up to 6.4 s, against a target of 3. My guess is that they were queued behind a lost position whose wait stood still for the
failover, which the benchmark does not count as waiting on a gap. It was [so](cluster-wide-waits.md).

## Where it stands

Seeds 901 to 905, with 41 faults each on one build (6e20c4b), held promises 1 to 4 and 6 at the first try; 901 had clock jumps and 902 grew and shrank.
Before that, on three builds: seeds 5 to 8 hold, with 200 faults or a few more between them: 50, 45 while growing to six nodes and shrinking to four, 50 and 55, two of
the runs with clock jumps. Seeds 6 and 8 are the runs repeated after the test was corrected. Back-to-back faults during a rebuild kept a
shard down for up to 85 s on a very busy machine. In that longest case it came back 37 s after the last restart began, and its logs were not kept. [elections.md](elections.md) has the traps that could explain it.

## What a run consists of

These details of 0.4.0 go with [the manual](../docs/internals/testing.md).

`faults` starts a local cluster and drives the `all` workload, with dated edits and with backlogs spread through the run.
One reader follows the feed through failovers, and another stays with each node. At the end it reads the log and every
position back, and tests promises 1 to 4 and 6. For promise 6 it compares the log with a calm run, which is the engine alone on the same load.
That load's edits are sent up to 2 minutes ahead, so that no outage holds it up.

Two more operators run beside it:

- One moves a zone three times a second. As soon as each move is acknowledged, it sends positions inside the new place through another node. Each must enter by its own movement.
- One watches for [silence and speeding](../docs/integrating/watching.md), on a local cluster of this release only. Its trucks report throughout and must never be `silent`. Its trailers stop once, and must each have one `silent` and one `resumed`.

In an upgrade the rules change during the run, so promise 6 accepts several calm runs. Each device may match one whose rules change at
some moment of the last node's upgrade, or one whose backlogs wait until that upgrade begins. Or all devices may match one that has the current rules throughout.
