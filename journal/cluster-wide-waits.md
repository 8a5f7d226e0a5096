# When waits stand still

Subject: Waits and overload. Status: superseded by [our-delay](our-delay.md).

A wait for a missing position must not run down while we may be the ones who hold it up. Stopping too little breaks promise 6. Stopping too
much delays every device that has lost a position: at 0.5% loss and one position in 5 s, 6% of devices after a minute.

## First: trouble anywhere stops the waits everywhere

Each owner stopped its waits for the trouble that it could see: its own failover, its own refusals, a follower that hung. On three nodes
that is all the trouble there is, since every node holds every shard, and every fault test passed.

The black-box audit then killed two nodes of five for 65 s. Some shards lost their quorum, so each gateway's mixed request got 503 and was
retried whole, as the API says. The next request, with the rest of a backlog for devices on healthy shards, could not be sent. Those
shards saw nothing wrong and let their 60 s run out. Three devices of 204 got other alerts than in `replay`, which breaks promise 6.
`python3 -m audit local --nodes 5 --seed 25 --duration 70 --calm 36 --faults blackout` showed it.

| Option | Against |
|---|---|
| A flag in the control group | That group may be down for the same reason |
| The node that refuses a request tells every owner | Every node refuses at once, so the calls grow with the square of the cluster |
| The survivors of a shard with no owner tell every node | Each opens a TLS connection to every node, in the middle of an election |
| Word spreads between neighbours, and fades unless renewed (chosen) | It reaches only nodes that are linked through shared groups |

Only the last was built. It costs each node about three calls a second to each neighbour, and only during trouble.

## What that cost

| Seen | Cause |
|---|---|
| `bench day --scale 0.02 --fault pause`: slowest alert 17 to 22 s, though shards had owners after 1 s | A frozen node might hold an HTTP request, so all waits stood for 15 s and 5 s more. A device with a lost position held its later ones for all that time |
| The audit's p99 was 5.4 and 5.9 s on a cluster that had just started | Every new owner began with 3 s of grace, which added to a first-heard device's 3 s. A follower that had not yet answered its new owner counted as a death |
| One overloaded node had 257,000 devices holding 1.9 million positions | Waits stood for as long as anything was refused or left waiting |

The first row looked like a fault of the benchmark, which counts those alerts as having awaited no gap. Calling them gap alerts would have
met the target and helped nobody. The benchmark is unchanged.

## Second: know the senders

All three have one cause. The owner did not know who might be stuck, so it assumed that someone was. But a lane of the Java client is in order,
so one fresh batch proves that nothing older is behind it. Batches now carry their sender's id and their age, and the roster of senders is a note
in the shard's log, where a new owner finds it.

| Option | Verdict |
|---|---|
| A fixed grace that overlaps the wait, instead of adding to it | Mends the audit, but leaves the 15 s. A failover would cost its length and 3 s more |
| Tie each wait to the sender of its position | Exact for one sender, but wrong for a device that reconnects through another gateway, and senders would become engine state |
| Expire by a watermark that jumps when senders catch up, as stream processors do | Wrong for a source that we kept waiting. Its next batch is fresh by the sender's clock and a minute old by the source's, and the jump would end every wait just before the backlog came |
| Count time only as every sender advances | The least of 64 bursty advances is nearly always zero |
| Grant time in half-seconds, each once the last has been delivered | Needs nothing of the engine, but at 5 s behind a 3 s wait takes 33 s |
| **Follow the slowest sender, never faster than our clock, and start each wait at its position's sending** | Chosen. The engine needs two numbers for it: `Delay` |

The others were ruled out on paper. The two numbers are not one, because an edit happens now while a position happened when it was sent: with
one, the sweep would pass before the stream had reached the edit.

A sender cannot see behind its caller. So it says when it has kept the caller waiting, by a full window or a slow acknowledgement, and waits then
stand as before. The same goes for HTTP, where nobody can vouch for a request that a frozen node holds. Overload by those senders still
holds positions back for as long as it lasts.

Planned changes are told from failures by their effects, not by a flag. A node rides out 5 s without an owner before its client sees an error, so a
shorter spell needs no grace for retries. A death, a restart or a freeze of over 1.2 s does.

At first any replica that was silent for 0.3 s counted as a failure, and a save that took a second stopped the waits for another. The audit passed, and then gave a p99 of 10 s
with a benchmark running beside it: five splits on cold JVMs and two slow saves made about 7 s of standstill. No client had retried anything.

Following senders was wrong at first, and only a real overload showed it: three nodes on one shared core, under
`faults --url --seed 7313 --scale 0.03 --duration 100s`. 616 of 684,921 alerts broke promise 6; those printed were all a redraw presumed for a device that was
reporting. I found two holes that could do that, and closed both. Senders were timing out and reconnecting, and one that had been silent for 3 s was taken
for idle: now a sender that was late, or that falls silent while others are, holds the clock for up to 15 s. And live positions that we had kept waiting for 30 s
became backlog, whose delay stops no live wait: now their age counts from when the sender took them. The same run then held promise 6 with the first change alone, and again with both.

Two more holes were found by reasoning, and never seen in a run. A source held for 30 s behind a full window turned into backlog: now the time that it was held is taken off its age. And
a sender whose window one shard had filled fell silent on the others, whose waits ran on: now it sends them empty batches. Calling every refusal trouble would have been simpler, but lets one operator stop the waits of all.

| | Before | After |
|---|---|---|
| `bench day --scale 0.02 --fault pause --seed 5101`, busy machine: slowest alert | 22.4 s | 0.8 s |
| The same: p99 over all alerts, gaps included | 6.7 s | 3.0 s |
| Audit, seed 61: calm p99 | 5.4 s | 3.2 s |
| Audit, seed 25, five nodes | 5.9 s | 3.3 s |

## What still misses

With five cold nodes on a busy machine (audit seed 705), HTTP requests took 0.6 to 1.5 s for the first 5 s. Waits stood still throughout, and the calm p99 was 8.2 s.
They could follow such senders as they follow named ones, but that assumes that each request carries all that has gathered since the last. A gateway that sends one
position a request, one at a time, would lose a position that was two requests behind. Nor would it be enough: two saves of 1.5 s round a wait of 3 s are 6 s. It stays.

## Backlog is decided on arrival

Whether a position was backlog used to be worked out when a wait was looked at, as the wall clock less the time waited. After a standstill of
30 s that made every position backlog, and 30,000 silent devices missed a redraw. It is now a flag, set when the position comes.
