# What a backlog costs a whole node

Subject: Waits and overload. Status: current.

## The question for a cluster

`all` at scale 1 needs 28 cores and 100 GiB, and a smaller storm fits the caches and the heaps. On three nodes of four cores and two generators of eight, with a kill 5 s into the storm:
which threads and methods take the cores while it drains, and what keeps live alerts and the redraw late? One run before the changes chooses the work, and later ones show what it gained.

The second run left two more. Does a node that returns in the storm get its shards sooner, if its heirs catch up one at a time? And does `-XX:G1ReservePercent=20` prevent the full collections? One survivor of each of two clusters has it.

## Runs

[storm.sh](experiments/disasters/storm.sh) makes them, with seed 6602. A node has four of its machine's five cores and 6.5 GB of heap. The disaster comes at second 100, a node is killed at 105 and started at 120.
Where a row of one measure has two figures, each is one generator's. Every run held its promises, with under one wrong visit in 10,000.

| | Target | A | B | C | D |
|---|---|---|---|---|---|
| Build | | 29f77ae1 | 50c7ffd9 | About 26ff950e | The same |
| Live alerts' p99, s | 1 | 3.9; 4.0 | 1.2; 2.7 | 1.4; 1.0 | 1.8; 2.2 |
| Their worst 10 s; the slowest | 3; 10 | 6.5; 9.7 | 5.4; 10.6 | 3.3; 5.1 | 3.9; 5.5 |
| Drained, s | 60 | 131 | 129 | 120 | 124 |
| The storm's last alert | 75 | 197 | 203 | 184 | 192 |
| The redraw: reporting devices at p99 | 10 | 13.4 | 11.4 | 10.4 | 10.0 |
| Silent ones, the slowest | 20 | 39; 68 | 32; 66 | 66; 28 | 35; 70 |
| The returned node owns a shard; all of its own, s after its start | | 40; 73 | 99; 113 | 44; 67 | 69; 116 |
| Full collections | None | None | Four | None | One |

A Python loop of 20M additions took 0.7 to 1.3 s on the machines of C and D. A's took 0.7 to 0.9, and B's were timed by another loop. One more run is left out, since my script started a node before the old one had stopped.

Runs B to D have many other changes besides those below, such as six shards and vectors, so the runs show no single change's gain.

## Where the cores go

These are shares of the survivors' CPU in the midst of the drain.

| | Run A | Run B |
|---|---|---|
| Applying entries | 39% | 48% |
| Writing history | 6% | 12% |
| Raft and its log | 9% | 10% |
| Clients, and the owner's packing | 9% | 11% |
| The compilers | 9% | 4% |
| The collector | 6% | 3% |
| Reviews | 4% | Under 1% |

Checkpoints are spread over these rows. In run A they took about a fifth in all. The machines' tunnels took another 0.6 of a core.

The storm is 3.7 GB of rows, beside 28 MB a second of live ones. So a drain in 60 s needs 90 MB a second from the first second. Two saturated nodes log 60 to 85, and about 45 in the first 20 s, which have the redraw and the takeover.
No part is large enough to close that gap alone. A backlog's row costs the engine about 0.9 µs on this machine, and the profile under that is flat.

The third node adds little once it is back. Every node receives every entry and checkpoint, and the busiest shard sets each sender's pace.
The end of the drain is slower, since held positions are then judged as well. Releasing them took 11% of the CPU in seconds 185 to 210 of run C.

## The collector's reserve

Every full collection came after the drain, as a survivor loaded standbys again with over 4 GB of its heap in use. One of 0.7 s caused elections.
In runs B to D, three of the four survivors with the default reserve had one. Neither of the two with `-XX:G1ReservePercent=20` did, nor a failed evacuation. Their pauses added up to 6.3 and 6.6 s, against their neighbours' 5.7 and 7.3.
That is little evidence, but it fits the logs, and the launcher now keeps 25% in reserve.

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| The compiler leaves out branches that were never taken, so the first redraw threw the engine's code away. The compilers then took 0.8 of a core | The `Rehearsal` has a redraw and a storm | In [DisasterCost](experiments/DisasterCost.java), a row of the redraw costs 2.7 µs in place of 4.3, and the compilers take 2.8 s in place of 7.5. Warm code needs 2.5 µs |
| Entries were sized by the clock. On a busy node an entry had the processor for 40% of that time, so entries shrank, and Raft's share grew from 0.12 to 0.45 of a core | `Crowding` sizes them by CPU time | Not measured alone |
| Owners that shared a core each kept backlog in flight, so live positions waited, and then all backlog rested | Backlog also rests while other owners fill the cores | The two failing seeds of `OverloadSimulationTest` pass |
| Reviews ran during the drain | They give way for up to 90 s | 4% of the CPU, which is spent later |
| A returning node began two heirs and a standby. Each got about as much CPU as its owner used, so none gained on its log | Heirs of busy shards catch up one at a time, and a standby gives way to them | Its first shard came after 44 and 69 s, in place of 99 |
| A former owner unpacked its whole log, to look for entries that the others lack | It reads their heads first | That had been 6 s of CPU before its first checkpoint was installed |

## Goodput

I ran `bench day --scale 0.1 --overload 1.5,10 --duration 30s` once, at about a23792e7, on three nodes of one core with the generator on a fourth. It saved 1,121,000 positions a second at 1.5 times, and 822,000 at 10 times.
That is 73%, against a target of 90%. The second operator's p99 was 1.3 and 8.2 s. Its promises held, the benchmark counted no election, and the cluster settled two minutes after the load. The generator's one core may have been the limit.

## What did not work

- **Rehearsing on the node's own catalog, at an older version.** The redraw fell only from 3.7 to 3.2 µs a row, and the rehearsal took 36 s in place of 21. Real zones' past has no large edit, so the hot methods were still thrown away.
- **Longer rounds between checkpoints in a storm** were not tried, since a takeover without a standby replays the round.

## Targets that the contract rules out

[SlowRedraws](experiments/SlowRedraws.java) plays the redraw with no lateness at all. A silent device's alert still takes up to 26 s, when its last position was delayed and the 10 s of grace run from that.
The storm's last alert comes about 70 s after its drain, since a gap at an outage is awaited for a minute.

## Left to do

- A keeper is sent every checkpoint while its shard has no standby. Sending each to one follower would save about 3%.
- In runs B and D a returning node's first checkpoints failed after 11 to 15 s, for want of a segment of alerts. [A newer checkpoint](bugs/checkpoint-is-replaced-on-its-way.md) had probably deleted it. The next try succeeded.
- Live alerts were 2 to 4 s late for some seconds while an heir caught up, or just after a hand-over. I did not trace that.
- An edit costs about 2.7 µs and 500 bytes for each device that it reaches. That is why live alerts are seconds late just after the redraw.
- A remembered outage still takes 350 bytes, and an edit still waits for its operator's backlog before it reaches some parked devices. The overload of six nodes that [did not drain](many-nodes.md#unexplained) was not repeated.
