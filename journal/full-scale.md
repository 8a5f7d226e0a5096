# All three disasters on three small machines

Subject: Measurements. Status: a record of runs.

## Problem

`bench all --scale 1` is 800,000 live positions a second, an edit that reclassifies 2M devices, 108M positions of backlog, and a node killed 5 s in. On three machines of 4 cores it
collapsed ([overload](overload.md)). Nothing here showed at a tenth of the scale on one large machine, so every attempt is a run at scale 1, and a single one.

The machines are virtual, and poor for comparing anything. A loop of Python took 0.9 to 2.5 s on them, and the same machine was the fastest in one run and the slowest ten minutes later. In the engine, which waits for memory, they
differed by 3 times. A page that the guest has freed is taken back by the host, so fresh memory is dear: clearing pages was up to 14% of a profile. A quarter of each machine's CPU went to its network tunnel and the
host, outside the node's process.

## Backlog was not going last

The design said that live positions go first. Reading the queue with the storm in mind, I found four ways in which they did not.

| Flaw | Cure |
|---|---|
| A stream stayed in the queue that it began in while it had anything waiting. A storm's gateway begins live, so its backlog competed as live | Backlog leaves the live queue, and waits for the live batches before it |
| A live row behind backlog in its own stream counted as a delayed live row of every operator, which stopped all waits | The entry says which rows queued as backlog, and only those devices' waits stand still |
| Each shard had three entries of 80 ms under way. With 12 shards on 4 cores that is 0.7 s of queue ahead of a live position | One portion of 40 ms at a time, clocked by its own completion: `Throttle` |
| Waits for backlog stand still while it is refused, and 84% of the storm's devices have lost a position. So half of the storm is held, and all of it fell due 3 s after the last batch | The owner grants each entry a number of held positions. Without a grant, a long backlog waits on |

I meant to build a controller that steers by delay, as LEDBAT does. A fixed portion that waits for the last one gives the same bound with nothing to tune, so I did not.

With these, and every replica still judging, the run no longer collapsed. Live alerts had a p99 of 0.5 to 0.8 s once the failover and the redraw were 30 s past, and the storm took 192 s. It also settled an open
question: all 2.08M redrawn devices were reclassified, with 0.83 wrong visits per 10,000, where an earlier run had lost 30,000 of them.

## The backlog's own cost

[StormCost](experiments/StormCost.java) gives one engine the storm's devices alone, at scale 0.03. Three passes each, on a busy machine.

| Change | ns a position, in and judged |
|---|---|
| Before | 695 to 927 |
| Held blocks are merged as runs, not through a heap of single positions, and take the short way when next | 653 to 752 |
| No zones are read ahead for a position that will be held, or for the later ones of a run | 495 to 535, against 728 to 858 beside it |

I expected the tree of gaps to matter, and planned a path for runs that avoids it. The profile gave it 60 ns. The largest waste was the look-ahead, which is there to save time.
A held position takes 12 bytes, in mapped files, and the storm's are 700 MB at most. They were never the memory problem that I took them for.

## The heap

With all 12 shards judged, 4.1 GB of the 8 GB heap is live: 1.2 GB of rows, 0.9 GB of episodes, and the open segments. The full collections came from what is only passing through. A node that was catching up had
2.9 GB of byte arrays, mostly log entries I believe, and one ran out of memory. Later runs had twice as many episodes as devices: engines that hand-overs had dropped, and that marking had not reached. A full collection takes 0.9 to 1.8 s,
which is an election in every shard, which makes more garbage.

| Attempt | What happened |
|---|---|
| Two marking threads in place of one | Still a full collection on each survivor |
| A heap that never shrinks (`MaxHeapFreeRatio=100`) | First young collections of 0.8 and 1.1 s, copying into pages that had never been touched |
| A pause goal of 100 ms in place of 50 | No gain that the machines' noise would show |
| Deferred entries are read again from the log, not kept; open segments hold 3.2M positions, not 4M; the heap is 60% of memory | No full collection. But the mapped zones were pushed out of memory, at up to 20,000 major faults a second |
| The same with the heap at 50% again | Kept. Survivors still make one full collection of 0.4 to 0.6 s about 20 s into the storm, while they hold both their own shards and the engines of followers that have yet to get a checkpoint. In one run it took 0.96 s, and elections followed (see Result) |

The zones were pushed out once more, at 15,000 major faults a second, when the killed node came back: its log and checkpoints are read through the page cache to be sent. `CacheSweep` lets them out again, and the faults
fell to under 3,000 a second on the slower survivor. Segments that are sent, and held positions, still stay.

## Resting followers

[Resting](who-evaluates.md) is what makes the storm affordable, and at first it made things worse.

| Attempt | What happened |
|---|---|
| As first built: rest while a round takes under 4 s of work | They never rested. A round is 2.7M positions here, so the slower a node was, the surer it was to judge everything |
| Rest at once under strain, and for 45 s after | Calm cost fell to 2.0 to 2.5 cores, at a p99 of 140 ms. But the kill found the followers 40 s behind. One node won all four shards, shared its cores with its own storm, and served after 25 s |
| Never rest | Two slow survivors carried 28,000 to 50,000 positions/s for 40 s, with three full collections |
| Rest in calm only if a round is under 1.2 s of work, and for 10 s after strain. A replica that takes over skips the queue for cores, and backlog stops for it | New owners in 1 to 6 s |

So at this scale followers judge while all is calm, which costs about twice the CPU and keeps a failover near 1.5 s, and rest when the storm comes.

Two more things went wrong round it. Giving slow machines fewer shards ran away: while followers judge, owning hardly changes a node's load, so one node was given 10 of 12, and it was the one killed. A node now takes
at most a quarter more than the average. And a planned hand-over had the follower catch up once, then elected it with all that had come meanwhile still to do, which stopped the shard for 4 to 5 s. It now asks until the answer is quick. That still left 3.5 s when a
returning node had deferred nothing but was simply behind, so the answer waits for that too.

The last flaw took a run to see. Once the storm was under way, senders' windows held only batches for the slow survivor, so the fast one's shards saw no surplus, judged the strain over, and woke their followers: on the slow survivor.
Backlog fell from 1.3M to 0.45M positions a second. Strain is now a property of the node, which followers report.

## The redraw

[RedrawCost](experiments/RedrawCost.java), at scale 0.1 on a busy machine: a round of 400,000 positions takes the engine 127 ms, and the round after the edit 718 ms. That is 3 µs for each redrawn device, ten times an ordinary
position, and 2M of them come within 5 s. Half is one look-up at all levels of the index, which the edit forces by voiding the device's clearance, and which waits for memory. Reusing that look-up's answers and clearance removed
a repeat of it. In a JVM that has seen no edit, the compiler took another 1.4 s. Turning off its uncommon traps (`PerMethodTrapLimit=0`) saved 0.4 s of that, and cost 15% on every ordinary position.

Reading the coarse levels ahead for such devices gained nothing (1,025 and 946 ms against 997 and 905, in a first pass). The next step would be a clearance for each level, so that an edit to a continent leaves those of smaller zones alone.

## A false alarm

To skip 3 minutes of loading, I restored one saved catalog for every run. One run set thousands of trucks aside, its replicas differed, and a checkpoint could not be read. I blamed the newest change to the index. The cause was my
catalog: that change had added a flag to shapes. It did show that closing an episode twice made a whole shard's checkpoint unreadable, which now only sets the device aside.

## One reader

A page of 30,000 alerts for each round trip capped the benchmark's reader at 400,000 to 600,000 alerts a second, so a redraw's 2M delayed everyone's. Binary readers now get 120,000.

## Result

These are runs of `bench all --scale 1 --seed 45` at commit cd7dcc6, with a node killed for 15 s. Nodes have 4 cores and 16 GiB, and their speeds differ by 2 to 4 times.
The checks cover promises 1 to 4, and promise 5 outside the kill's window. Promise 6 was not tested.

| Nodes | Checks | Storm (target 60 s) | Live p99 outside the window (target 1 s) |
| --- | --- | --- | --- |
| 3 | Passed in one run of two; the other collapsed | 121 s | 3.5 s |
| 6 | Passed, as did one run at ad9292d | 60.9 s (52.7 s at ad9292d) | 1.4 s (1.3 s) |

Three earlier runs on three nodes, with slightly older code, broke promise 5 with a p99 of 6.9 to 7.6 s. Four and five nodes were not tried.

**Overload can still collapse three nodes.** In that run the killed node was the fastest machine, and one survivor was already behind in 8 shards. About 23 s after the kill it made a full collection of 0.96 s, and then neither
survivor owned a shard for 15 s. Under 30,000 positions a second were acknowledged for 70 s, and a sender gave up. That survivor spent 42% of its CPU on the network and 9% in the engine (with a profiler running). Each node refused about 400
batches a second, and the queues to its peers were full. My guess is that refused batches, sent and relayed again, crowd out heartbeats on those links. I did not test it. The next step is to refuse before relaying, and to keep room for heartbeats.

With ZGC in place of G1, one run of `day` with a node down fell to about 10,000 positions a second for 80 s and broke promise 5. G1 stays.
