# Many small senders

Subject: The data path's speed. Status: current.

Release 0.3.0 was run from 1,000 processes by a script that needed 110 GiB and did not test promise 5.

## One command

| Option | Outcome |
|---|---|
| `bench` starts 1,000 slices of itself | Each reads and checks its own alerts, so the nodes would also serve 1,000 readers. About 70 MB a slice |
| `bench --gateways 1000` | Chosen. A gateway already is a whole client, with its own name and sockets |

One difference remains. Gateways take turns within 100 ms, while slices of one gateway each all send in the same millisecond.

`--fault` used to leave promise 5 untested. It is now tested outside the fault, which ends when the cluster calls itself healthy, and not after a time that we choose.

## What the first run showed

`bench day --scale 0.01 --gateways 1000 --fault kill` is only 8,000 positions a second, in batches of about one row. Three cold nodes and the generator shared four cores of a machine whose load average was 50 to 250.
The cluster fell behind in its first seconds, before any fault, and then acknowledged next to nothing for 80 s on three busy cores. The senders' patience ran out. It is one run.

Three thread dumps of one node had every running owner either in `Senders.newestNanos` or handing an entry to Ratis. From the code, being late makes more work:

- Once senders are late, up to 512 operators get a clock each, and for each of them every entry scans all 1,000 gateways.
- Each of those operators is named in every entry, which makes the entry many times larger than its rows.
- A sender gives a connection up after 1.25 s of silence, and opens another.

## Ending that collapse

A second run collapsed alike. My guess was that the scan was nearly all of it. A profile gave it 14% of a node, and the whole accounting of delays 24%. Reading senders' frames got 1%.
So the time went on being late, and the node's few turns for clients went largely on sign-ins, closed sockets and layouts.

| Change | What shows its own effect |
|---|---|
| One pass over the gateways serves all operators, and over 256 late gateways hold up everyone, so that entries name nobody | `WaitClock.take` falls from 15.5% of the profile to 2.6%. The two were not measured apart |
| A second attempt to connect may take 3.75 s, as one with TLS always could | A node that takes 2 s to greet was never reached, and now is (`SlowNodeTest`) |
| A node that owes the layout is not asked again | The last row below. A stuck sender asked ten times a second |

| The same load with no fault, one run each | Positions acknowledged a second, in each 10 s of the first minute |
|---|---|
| Before | 167, 1,728, 244, 4,467, 98, 60 |
| With the first two rows | 1,401, 2,638, 6,379, 11,437, 2,792, 16,298 |
| With all | 930, 1,975, 13,820, 15,168, 8,094, 8,046 |

With all, it had caught up after 40 s, and p99 fell from 835 ms to 250 ms over the next minute. The compiler took 38% of a node meanwhile.
The price is that an operator with a sender of its own has its waits lengthened while over 256 gateways are late.

A fourth run added a kill. It never caught up for good while the load lasted, kept promises 1 to 4, and **broke promise 5 with a p99 of 139 s**. Why some senders lagged so far is not known.

## Making a small sender cheaper

Three cold nodes on four cores measure mostly the compiler. So these runs have one node's share of the target: one node, 4 shards, 1,000 senders and 67,000 positions a second, from devices that report every second.
Its files were in memory, since on the shared disk a commit took 400 ms and the node stayed behind with its cores idle. Figures are cores from 60 to 80 s without the compiler, and each is one run.

| | Node | Its event loops | Of that, writing answers | p99 |
|---|---|---|---|---|
| Before | 0.73 | 0.30 | 0.14 | 170 ms |
| With all three changes below | 0.51 | 0.14 | 0.05 | 400 ms |
| Before, at idle priority on a full machine | 0.96 | 0.16 | 0.04 | 3 s |
| With spacing alone, likewise | 0.68 | 0.12 | 0.05 | 900 ms |

My guess had been credit, futures and routing. But the largest single cost was the system call that writes acknowledgements, and the rest is flat: nothing else of ours has over 5% of the event loops.
The floor for a round is one read and one write, here about 15 µs together. That is 0.15 cores a node at ten rounds a second whatever we do, so only fewer rounds can gain much.

| Change | Its own gain |
|---|---|
| A node with many senders asks the small ones to space their rounds, by up to 300 ms | 29% of the node, in the noisier pair of runs |
| A spaced sender's answers leave in one write, and not at each tick | Not measured: that run was starved of CPU. Writes at ticks had been 7.5% of the node before spacing |
| A spaced sender that is stalled asks for the layout every 600 ms, and not 100 | Not measured. It matters only while a node is late |

The node decides, since a rule in the client would also delay the only sender of a small fleet. The price is 230 ms at p99. A row's time in its sender is also not counted as our delay, as it is not for a sender with many shards.
So a position that comes in the last 300 ms of its wait could miss it. That is [cured](bugs/batching-shortens-waits.md).

With all changes, three nodes with files in memory kept promises 1 to 5 through a kill, from 1,000 senders at 8,000 positions a second. The slowest alert took 9.3 s, and p99 outside the kill was 1.8 s.
That run was at idle priority and not held to four cores, so it is no repeat of the one that failed. At 200,000 a second such a cluster fell far behind while cold, and was still catching up after 120 s, on 4.8 cores.

## The target's own run

`bench day --gateways 1000 --fault kill --warm-up 60s --duration 120s` ran once at each of two scales, with seed 1 and files on a real disk. **The target of 3 cores and a p99 of 1 s outside the kill was missed, and both runs broke promise 5.** Promises 1 to 4 held.

| | Scale 0.01 | Scale 0.25 (bce2a809) |
|---|---|---|
| Cores for three nodes and the generator, shared with other work | 5 | 14 |
| The machine's load average | 130 to 270 | 90 to 160 |
| Nodes' cores from 60 to 180 s | 2.84 | 5.38 |
| p99 outside the kill | 105 s | 21.4 s |
| Healthy again, after the kill at 75 s | 150 s | 123 s |
| Cores in each of the last four spans of 10 s | 3.0, 3.1, 2.8, 2.8 | 3.5, 3.4, 3.6, 2.4 |
| Alerts' p99 in those spans, in ms | 6,399, 3,951, 5,503, 2,239 | 463, 459, 1,103, 443 |

At 0.25 the cluster had nearly caught up after 40 s. It then stalled from about 55 s, before the kill, and took only 11,479 positions a second from 60 to 70 s.
That run had a mistake of mine: `-XX:MaxRAM=9g` was shared out among the nodes, which left each a heap of 1.8 GiB. One node had made nine full collections by 90 s, and paused for 18 s in all. That is the likely cause of the stall, but there was no run with larger heaps.
A profile of that node from 40 to 50 s gave the compiler 27%, applying entries 25%, the collector 20%, the event loops 8% and the owners 5%. So serving the senders was not the main cost.

The small run shows that the p99 of 139 s was no accident. Its saves took seconds for most of the run, and twice next to no alerts came for 30 s while positions were being saved.
My guess is that some sender was always late, so that all waits stood, and alerts behind a lost position were held until the end. That was not traced.

## The small run on a calmer machine

The run at scale 0.01 was repeated once, with the same seed on five cores, at a load average of 2 to 32. The build was later and each heap was 2.5 GB, so the load is not the only difference.
**The long stall did not recur, and nothing was changed to cure it.** The cluster had caught up by 50 s, and was healthy at 102 s after the kill at 75 s.

| Seconds | Nodes' cores | Alerts' p99 in each 10 s, in ms |
|---|---|---|
| 60 to 70 | 4.2 | 623 |
| 70 to 120, with the kill and the restart | 3.3 to 4.1 | 3,103, 843, 531, 935, 1,095 |
| 120 to 180 | 2.4, falling to 1.1 | 433 to 459 |

The cold start showed a short form of the stall. These are one node's metrics, read every 5 s.

- For the first 40 s the nodes used over 4 of the 5 cores, and acknowledgements took 8 to 10 s at p99.
- Waits did stand meanwhile. No gap was given up for about 50 s, and held positions rose to 2,917, against about 60 later. Gaps were given up again once the senders had caught up.
- No reading had a connection waiting for credit. A commit took about 0.2 s on average and a save 0.4 s, so the slowest rows probably spent their time before a node took them.

That fits the guess that late senders hold all waits for as long as the nodes lack the CPU to catch up, which is what the rule for our delay demands. It does not prove it for the starved runs, and the pacer's part was not measured.

## What remains

Nothing below was tried.

- `WaitClock.look` visits every busy sender and every holdup up to 50 times a second for each shard, which was 2 to 7% of a late node.
- A stalled lane keeps 16 small batches in flight, where two large ones would do.
- A sender writes a frame for each shard, and each has its own credit, futures and answer. All of that is 16% of the node, and one frame for each node would share part of it.
- Clients of 0.3.0 ignore the spacing.

In that calmer run promises 1 to 5 held, on 2.69 cores. The p99 outside the kill was 1,015 ms, which just misses the target. The slowest alert took 34 s, or 55 s in the warm-up, and the worst p99 of any 10 s was 20.7 s.

## The small run under 0.5.0

The run at scale 0.01 was made once more, on four cores for three nodes of 1,200 MB and the generator. The nodes used about three of those cores throughout. Promises 1 to 4 held, and **promise 5 was broken, with a p99 of 27.5 s.**
From 30 to 40 s, 9,523 positions a second were saved and no alert came. The senders were then about 9 s behind at p99, and were prompt only after 80 s.
That again fits waits that stand for senders whom the nodes lack the CPU to serve. The waits were not traced and no profile was taken, so it is still no proof.

One more run had three cores, which had no idle time at all in a sample of 5 s. Of one node's samples in Java, its owners had 38% and applying entries 29%. `WaitClock.look` alone had 15%.
The worst p99 of any 10 s was 8.8 s. That run was stopped before its alerts were checked.

## The target's run with slices and saves

The same command ran once at each of two scales, on 4cce81b7. Three cold nodes and the generator shared four cores of their own, each with a heap of at most 3 GB and files on a real disk.
**The target is met at its scale of 0.25.** Promises 1 to 5 held in both runs.

| | Scale 0.1 | Scale 0.25 |
|---|---|---|
| Nodes' cores from 60 to 180 s | 1.77 | 1.96 |
| p99 outside the kill | 863 ms | 707 ms |
| p99 with it, and the slowest | 995 ms, 3.9 s | 1,159 ms, 2.6 s |
| Healthy again, after the kill at 75 s | 104 s | 109 s |
| The slowest alert of the first 60 s | 25 s | 21 s |
