# From 6 to 100 machines: what held, and what did not

Subject: Measurements. Status: a record of runs.

## The control plane

Real processes on one machine, idle, grown from three nodes. Calls served a second, from `waypost_peer_calls_total`, as the median node and the busiest:

| Nodes | Shards | Settled after | Heartbeats | Raft | Catalog polls | Control polls | Incoming connections | Edit in force everywhere | Cursor |
|---|---|---|---|---|---|---|---|---|---|
| 6 | 12 | founded so | 4, 4 | 33, 33 | 2, 4 | 0, 0.6 | 5, 5 | 49 to 65 ms | 86 characters |
| 24 | 48 | 18 s | 6, 9 | 27, 40 | 0, 12 | 0, 2.4 | 7, 23 | 77 to 106 ms | 24 |
| 48 | 96 | 33 s | 5, 11 | 27, 40 | 0, 17 | 0, 2.3 | 6.5, 35 | 228 to 331 ms | 24 |

The first edit of each run, left out above, took 269, 632 and 1,438 ms. The machine was busy with other work (load 47 to 56 on 32 cores).

Four costs were removed by arithmetic before any run met them. Every joiner fetched the whole view from every seed; now it fetches a packed copy from one. A new control leader shook hands with every node at once, on the
thread that carries its heartbeats; now 25 at a time, on another thread. Every step of every move read through the control leader; now once a move. Nodes with no replicas sent heartbeats to the seeds.

## Growing and shrinking under load

On machines of 1 core, under `waypost faults --url ... --scale 0.005 --duration 230s`, three nodes grew to 24 and 48 shards in about 60 s, and 18 were removed in about 50 s. The 142,337 alerts were those of a calm run.
The slowest took 16 s; when in the run was not recorded. `ManyNodesIT` does the same on one machine while nodes are killed.

## The first rates

Virtual machines of 1 core and 4 GiB, whose traffic goes through tunnels that use that same core. `bench day`, played many times faster than life with `--rate`, from five machines of 4 cores or fewer.
Single runs, on three successive builds. Ten of the 100 machines asked for did not start, and nothing larger was tried.

| Nodes | `--scale` | Senders | Compiled code | Positions a second per node | p99 | Outcome |
|---|---|---|---|---|---|---|
| 6 | 0.012 | 6, any devices | warm | 61,000 | 184 ms | The highest step of `--search`; 77,000 failed |
| 6 | 0.03 | 6, any devices | warm | 63,000 | 343 ms | The same |
| 24 | 0.048 | 24, any devices | cold | 25,000 offered | 5 to 9 s | Not sustained after 50 s |
| 90 | 0.18 | 90, any devices | cold | 10,000 offered | | Collapsed: almost nothing acknowledged, and the senders gave up |
| 90 | 0.18 | 20, by owner | partly warm | 14,600 | 0.9 to 1.5 s | Promises held, with 28 cores busy |
| 90 | 0.045 | 20, by owner | cold | 15,000 | 5 to 17 s, gap waits included | Promise 5 broken; 1 to 4 held |
| 90, then 80 | 0.045 | 20, any devices | partly warm | 10,100 | 2.8 to 4.3 s | With 5 edits a second, and a rack of 10 killed. Promises 1 to 4 held; the slowest alert took 17 s |

The target, 80% of the six-node rate with p99 under 1 s, is missed. The best run on 90 nodes had 24% of it, and was not under 1 s. No run on 90 was as warm as those on six, and none searched for the highest rate.

## Bottlenecks met on the way to 90

1. **A cold JVM on one core.** Six nodes used 4.7 cores for 100,000 positions a second in their first 10 s, and 2.3 a minute later. A large cluster offered its full load at once does not get that minute.
2. **The slowest machine.** On 24 nodes with equal shares, one process had used 61 CPU-seconds and another 147. A send is acknowledged when all its shards are, so the slowest owner sets every sender's pace, and the more
   machines, the slower that one is.
3. **Every sender to every owner.** 90 senders and 180 shards are 1,800 small batches a second for each node. Both nodes and generators were overloaded, a node had 794 connections, and the control group reached term 30. The likely
   spiral, read from the code and not shown by experiment: a client drops a node that is silent for 1.25 s and relays through others, which opens TLS connections between all pairs of nodes, and each one that timed out was opened again after 2 s.
   That wait now doubles. Once the load had ended, the cluster recovered by itself.

## Tried and taken out

Commit f27c0d6 has an owner whose processor is over 90% busy hand its shards to a replica with time to spare, since a follower that lags holds nobody up. The last two rows ran with it. They were no better than the row before, though they were
also colder, so this shows no gain and proves no harm. It adds hand-overs when they are most likely to fail, so it stays out until a warm, alternating comparison speaks for it.

## Relaying in two hops

| Option | For | Against |
|---|---|---|
| The relay sorts rows into streams of its own, as it does for HTTP | Batches, not only messages, stop growing with the senders | One shard without an owner blocks a sender's whole column, and order rests on a second sender. Not built |
| **The relay forwards each sender's batches untouched, bundled for each owner** | It keeps nothing, so any failure is one that streams already handle | Two nodes still handle each batch. Chosen |
| No relay, and slower rounds | Bytes cross the network once less | Connections and messages grow with the square. Built: `-Dwaypost.direct=999` |

Nodes fall into √N columns by a hash of their address, so senders and nodes agree without being told. The count comes from the shards, which a failure does not change: from live nodes, a lost rack would have dealt all columns anew and set off
handshakes everywhere. A bundle's reply waits 300 ms at most and then names what is still waiting. Otherwise a flood's batch, which may wait 4 s, would hold up the answers of all that travel with it.

I expected the relay to save CPU at this size, and it does not. On 72 warm nodes with batches every 200 ms, at 60,000 positions a second a node, the median node was 44 to 46% busy without it and 47% with it. Only the
tails differed, in one run each: acknowledgements' p99 was 2.2 s without and 0.6 s with, and the run without met several elections. On these machines a byte costs about as much as a message saves. What the relay does give is work that is free to move,
so a sender leaves a carrier that is over 60% busy.

Calls and batches a second on the median node, at 60,000 positions a second each, from `/metrics`:

| Nodes, senders | Batches from senders | Bundles | Raft | Feed | Heartbeats | Busiest node's catalog and control polls |
|---|---|---|---|---|---|---|
| 6, any devices | 121 | 0 | 74 | 66 | 4 | 4 |
| 23, 100 that hold any devices, no relay (at 40,000) | 1,020, overloaded; 2,000 offered | 0 | 63 | 20 | 4 | 12 |
| 100, any devices (at 30,000) | 677 | 143 | 54 | 40 | 4 | 23 |
| 100, by owner | 30 | 0 | 80 | 55 | 4 | 27 |

Standstill notices were 2 or 3 a second during trouble, and go only to neighbours.

## Bottlenecks met on the way to 100

The final figures are in [performance](../docs/reference/targets.md#scale).

1. **The compiler, again, and for longer than I thought.** C2 took 55 s of a node's first 160 CPU-seconds, and a quarter of its samples after two minutes. After two minutes of warm-up, 100 nodes failed at 50,000 positions a second each, with
   the median node 80% busy and p99 at 21 s. Seven minutes later they held 70,000 at 55%. Other load on the hosts may have had a part.
2. **Lanes that could not catch up.** After a refusal a lane sent one batch at a time, each with 100 ms of rows, to a shard that took over 500 ms to answer. Acknowledgements reached 69 s. A lane now joins what it sends again.
3. **My own benchmark was backlog.** A fleet played fast was dated back, so shards metered all of it behind their slowest follower. It is now dated from the start. This and the last were fixed together, so I do not know their shares.
4. **Questions for every shard.** The node that took an edit called every owner, and so did every reader, in every poll and for `now`. Both now go through a tree ([feed](feed-cursor.md)).
5. **The generators.** With a growing heap they stalled for seconds at 1.3M positions a second, with threads in uninterruptible waits, which I took for page faults. With a fixed heap, touched at the start, each sent 2M.
6. **Balancing that did harm** ([placement](placement.md#slow-machines)).
7. **Batches, not messages.** With the relay, 72 nodes failed at 70,000 with batches every 100 ms, and were only 53% busy at 90,000 with batches every 200 ms. The second run was also warmer. A sender that uses over 64 shards now spaces its rounds out.
8. **The slowest machines, still.** When 100 nodes fail, the median node is 50 to 70% busy and a few are at 100%. Two shards a node leave only coarse steps: one fewer, or none.
9. **Rare events stop being rare.** On 72 nodes one owner or another changed every few seconds, mostly unplanned. Once, 1% of all alerts came up to 15 s late while acknowledgements took under 3 s, which points to waits standing still on every shard.
   That build was before each standstill was fitted to the delay that senders met.

An acknowledgement covers a whole send, and so the slowest of 200 shards. Its p99 is over 1 s at rates where that of alerts is 0.6 s, and `bench` then prints `sustained=0`. I left that test as it is.

## A redraw and a lost rack on 100 nodes

At 30,000 positions a second a node, an edit reached 400,000 devices at 30 s, and ten nodes were killed at 45 s. Nothing was lost or repeated, but p99 rose with the edit, before any node died, reached 35 s, and was still 9 s at the end. Acknowledgements
stayed under 10 s, so the rest is most likely waits standing still. Wrong visits rose from about 0.9 to between 2.2 and 3.4 per 10,000. The fleet ran at 19 times life, so an edit that takes seconds to reach every shard is minutes late for it.

That guess was half right. The fast clock is the cause, but neither 100 nodes nor the lost rack is needed. Three nodes of 0.1.0 on one machine, seed 1601:

| Run | Speed | Fault | Clear visits | Redrawn | Missed | Phantom | Wrong per 10,000 |
|---|---|---|---|---|---|---|---|
| `day --scale 0.01 --rate 152000` | 19 times life | | 88,575 | | 0 | 5 | 1.02 |
| `redraw`, the same | 19 | | 77,959 | 20,000 | 23 | 28 | 7.31 |
| `redraw`, the same | 19 | A node killed | 77,959 | 20,000 | 21 | 26 | 6.80 |
| `day --scale 0.05`, 240 s | 1 | | 233,476 | | | | 0.64 |
| `redraw`, the same | 1 | A node killed | 172,223 | 100,000 | 3 | 3 | 1.16 |

The kill adds nothing. The excess comes as pairs of one missed and one phantom visit, which is what the scorer makes of a right enter whose date lies outside its
10 s allowance round the edit. At 19 times life that allowance is half a second of ours. With five times as many devices redrawn at the natural rate, the pairs are gone.
So redraws are measured at the natural rate.

## Unexplained

Of four clusters of six that were offered up to 150,000 positions a second a node, one had not drained five minutes after the end, though a second benchmark had started on it meanwhile. One node sent about four times its usual traffic throughout, and questions
to its shards timed out. My guess is checkpoints, swollen by held positions and copied to resting followers in every round, on the connection that questions share. Another of the four drained, with alerts up to 138 s late.
That run has not been repeated, since it needs six machines. [A later cluster that did not settle](bugs/starved-cluster-does-not-settle.md) led to two fixes, but nothing shows that this one had the same cause.

At two of the foundings, of 72 and of 100 nodes, one replica restarted itself in the first seconds and went on. The second time it said that its term could not be written.

## Next

- At 1,000 nodes a sender's round has 2,000 batches of about 10 rows, and a node would handle twice 6,700 a second. That is where the relay should merge streams.
- Zones are copied to every node, and load through one leader: 4M took 133 s on one core. At this much scale for each node, 1,000 would need 40M.
- The control leader keeps a connection to every node.
- A reader that does not wait still asks every shard.

## A round under way when a quorum is lost

`ManyNodesIT` once counted one more saved round, 484 for 483, after the status said that a shard had no quorum. Killing two nodes also makes other shards fail over, so a round of which that shard had saved its part can end seconds later.
This cause is inferred from the code. The test now counts from the kill itself, and requires that no round which begins after it is saved.
