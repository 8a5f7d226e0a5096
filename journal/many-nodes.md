# From 6 to 90 machines: what held, and what did not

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

## Rate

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

## Bottlenecks met

1. **A cold JVM on one core.** Six nodes used 4.7 cores for 100,000 positions a second in their first 10 s, and 2.3 a minute later. A large cluster offered its full load at once does not get that minute.
2. **The slowest machine.** On 24 nodes with equal shares, one process had used 61 CPU-seconds and another 147. A send is acknowledged when all its shards are, so the slowest owner sets every sender's pace, and the more
   machines, the slower that one is.
3. **Every sender to every owner.** 90 senders and 180 shards are 1,800 small batches a second for each node. Both nodes and generators were overloaded, a node had 794 connections, and the control group reached term 30. The likely
   spiral, read from the code and not shown by experiment: a client drops a node that is silent for 1.25 s and relays through others, which opens TLS connections between all pairs of nodes, and each one that timed out was opened again after 2 s.
   That wait now doubles. Once the load had ended, the cluster recovered by itself.

## Tried and taken out

Commit f27c0d6 has an owner whose processor is over 90% busy hand its shards to a replica with time to spare, since a follower that lags holds nobody up. The last two rows ran with it. They were no better than the row before, though they were
also colder, so this shows no gain and proves no harm. It adds hand-overs when they are most likely to fail, so it stays out until a warm, alternating comparison speaks for it.

## Next

Relaying in two hops, so that batches per node stop growing with the senders; a client that waits longer before it goes round an owner in a large cluster; and shares by measured speed. The feed is polled in large clusters, and the
median alert there took 400 to 600 ms, against about 110 ms on six nodes.
