# What each way in costs

All figures here are from a 32-core machine that other work kept at a load of 25 to 140, so CPU time per position is inflated by
shared caches and cores. Shares of one profile, and runs made side by side, can be compared. Absolute figures are pessimistic.

## The binary protocol: fewer system calls

The worry was fan-out. 64 gateways times 12 shards is 768 streams, and at 800,000 positions/s a batch holds about 100 rows, or
3 KB. A system call on this machine takes 5 to 15 us, as much as the whole budget of several positions. Three things keep their
number down:

- A client writes all of a round's batches for one node in one call.
- A node holds acknowledgements for up to 50 ms while more are owed on the connection, and sends them together. No alert waits for one.
- A node has few event loops, one for every four cores. A busy loop finds several sockets ready each time it wakes.

In a profile of `bench day --scale 0.1 --rate 500000`, the client ports took about 9% of the nodes' CPU: 2.2% waiting in epoll, 1% reading,
about 2% acknowledging, and 2.4% checking rows and queueing them. Applying entries took 54%. So we stopped there.

With many shards, a sender spaces its rounds by 0.2 ms a shard, up to 400 ms, and asks for the layout less often. That is reasoned from
the same cost per call, and tested for correctness at 1,000 shards, but not measured at scale. Relaying in two hops is not built.

## NDJSON and CSV

A node parses a batch straight into binary rows, and from there it takes the client's own path (`OrderedSender`). In
`bench day --scale 0.05 --rate 300000 --via ndjson`, parsing was 11.6% of the nodes' CPU and HTTP 3.4%. Two thirds of the rows also
cross to another node. Bodies over 64 KiB are parsed on a small pool of platform threads: on the event loop they would stall every other
connection, and virtual threads are not pre-empted, so a few large bodies would stall the feed readers.

One run each of `bench day --scale 0.1 --rate 400000 --via WAY`, one after another, gave these positions per CPU-second: binary 125,000,
CSV 110,000 and NDJSON 88,000. The machine's load was 165, 32 and 73 as they ended, so the ratios are rough, and the binary run was the most
disturbed.

## One position a request

The target is 40,000 a CPU-second, or 25 us each. On three real nodes, with 9,000 connections and 78,000 requests a second, we got
21,000 (47 us).

Our first guess was that the router, the futures and the JSON writer were the cost. So `experiments/http-gate` runs the HTTP layer alone
in three forms, at the same moment, twice. Each figure is user plus system CPU for a request, in us, with the compiler's share still in it.

| Form | Load 94 | Load 64 |
|---|---|---|
| The real gate | 31.4 + 19.4 | 26.6 + 17.3 |
| The same, with Vert.x's timings and metrics and Netty's leak detector off | 33.8 + 18.9 | 28.6 + 18.5 |
| A bare handler with those off too: no router, no memory limit for the body, a constant answer | 30.1 + 19.8 | 19.9 + 18.2 |

The switches gave nothing. The bare handler saved 2% in one round and 13% in the other, and would be a second way past the key check and
the limits, so the gate stays. One `recv` and one `send` alone take 17 to 20 us here, and on loopback the `send` includes delivering the packet
and waking the client. The rest is spread thinly over cache misses: a request sleeps for tens of milliseconds between its two halves.

Two real costs were found and removed. The position reader allocated stream buffers for each body (9% of the layer), and the cache of senders
woke a thread pool for its upkeep (over 1% of a node).

Merging is what makes this way in affordable at all: requests gather for 10 ms into one batch per operator and shard, so Raft and the relay
see batches, not positions.

## 50,000 connections

Three runs of wrk held 16,700 connections to each of three nodes, each posting once in 5 s (`experiments/http-gate/many.lua`). There were no
errors. The nodes used 1.1 cores in all, and under 8 KB of heap a connection. The p99 of the answer was 175, 201 and 628 ms on the three
nodes, over a minute that includes connecting.

## Reading

722,762 alerts came through server-sent events for 5 to 7 CPU-seconds of the nodes, and through the binary feed for 2, both including
the idle cluster's 0.4 a second. The binary feed ships stored bytes, and leaves hashing the IDs and writing JSON to the reader.
