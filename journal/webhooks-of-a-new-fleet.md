# The webhooks of a new fleet

Subject: Requests, files and sinks. Status: current.

## The problem

In `platform` each of 30,000 operators has a webhook, and each alert is a request of its own. That is 150,000 a second when calm. A new fleet's first 80 s raise about 50M, in which nearly every sink has news in every shard.
In [run 1](platform-at-full-size.md) the webhooks took about half of all cores, and were as far behind after 320 s as the run was long.

The floor for a request is one write, one read and one signature: about 20 µs on these machines, with the tunnel that carries their traffic.

## What was wrong, in the order in which it was found

Cores are those of one node of eight, from profiles of seconds 15 to 35.

| Cause | How it showed | Cure |
|---|---|---|
| A request changed threads four times, set three timers, and used the two loops that read positions | 215 µs a request on three local nodes, of which the signature's library took 12 | `PostLines`: plain connections with loops of their own, one change of thread each way, and one timer for all |
| A lane that was behind ran through the whole open segment for its own few alerts | 0.50 cores. The later a lane was, the more each read cost, so none caught up | `RecordMarks` chains each operator's records |
| Every busy lane had a thread: up to 60,000, all ahead of the node's other virtual threads | 12 threads queued for each node's cores, and the collector took 1.1 cores | `LaneStarts` gives out threads as fast as lanes get to read, a page for each turn |
| A lane that was 250 ms behind logged a note in every round, and a scrape read the log for each | 0.11 and 0.22 cores | With over 256 behind, rounds last up to 5 s and lags are told by places |
| Once webhooks were cheap they took what they could, on the slowest node too, and every sender waited for that one | Run 2 delivered 290,000 a second while it took a fifth of the positions | `GivingWay`: while a node's live positions are late, it makes 500 requests a second for each core |
| The slowest receiver got all the requests that the nodes might open | Three receivers of run 2 ran out of their 20,000 files | `LinePool`: beyond 1,024 connections to an address, a request waits while those keep coming free |
| Lanes kept every carrier busy, so a virtual thread waited long for one. A lock passes to one such waiter at a time, and event loops wait behind them | In run 3 senders found some node silent for over a second every 10 s. A profile by the clock had the loops blocked on `MemoryBudget` for 5% of the time, though its holders used 1% | `LaneStarts` starts nothing while over 64 threads queue for a carrier |

The fifth and sixth were my own doing: the old client was too slow to cause them. The cures were not measured one by one, since each run of this size costs 35 core-hours.

| Seconds 30 to 40 | Webhooks a second | Cores of sockets and virtual threads | µs each |
|---|---|---|---|
| Run 1 | 116,000 | 27.1 | 233 |
| Run 2, with the first four cures, on machines a quarter slower | 300,000 | 23.8 | 79 |
| Run 3, with the first six, likewise | 273,000 | 23.9 | 88 |

Those threads also read positions and serve edits, so both figures are too high.

## Options that were not built

| Option | Why not |
|---|---|
| Blocking sockets on virtual threads | One change of thread fewer, but two more system calls, and a connection that the receiver has closed is found only by failing on it |
| Pipelining requests | It would save most system calls, but many servers mishandle it, and a failure would repeat everything behind it |
| Lanes take turns, and a turn lapses after 100 ms | With receivers that take that long, a node could start only 2,500 lanes a second |
| Each lane starts the next | A virtual thread's children go into its carrier's own queue, and would starve the lanes whose answers have come |
| A lower priority for webhooks' threads | Most of their work is on carriers that everything shares |
| Handing a lane its alerts as it is woken | It saves about 7 µs when calm, and nothing when it is behind. An erasure would have one more place to reach |

## What it costs

- A sink in a shard with over 256 sinks behind has its place saved every 5 s, so a failover then repeats more. Its lag can read too high, by the time between two entries.
- While positions are late, a node's webhooks are slower than they need be if the cause is not its cores.
- One node posts at most about 10,000 requests a second to one address that takes 100 ms over each.

## What is left

The largest operator has 3.7M devices and 13,500 alerts a second. With the default of 32 requests for each node, it keeps up only while a request takes under 28 ms from thread to thread, and on busy nodes it takes about that.
So in run 3 its sink was as far behind as the run was long, when the others had caught up. Such an operator needs `batch` or a higher `concurrency`. Sending a strand's next request from the event loop would save two of its four waits for a core.
