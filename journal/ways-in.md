# What each way in costs

Subject: The data path's speed. Status: current.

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

Once followers rested, parsing alone cost two thirds as much as a whole binary position: 1,250 ns, of which 770 were Jackson, half of that
hashing member names. `FlatObjects` expects each line to have the names of the last, and leaves anything unusual to Jackson. Parsing fell to 540 ns.
A test compares the two on 20,000 damaged lines. Side by side on the `day` files, NDJSON then gave 80% and 81% of binary's positions per CPU-second, at 1.2M/s
and 1.5M/s. Neither NDJSON run kept its p99 under 1 s: one was at a load of 117, and the other still catching up with a cold start.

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

### A shortcut after all

That trial kept Vert.x's request and response objects, which were most of the cost. It also hid a second problem: Vert.x takes a connection's
pipelined requests one at a time, and each waits about 100 ms for its entry. `ShortcutConnection` sits between Netty's decoder and Vert.x. It
has no HTTP parser and no refusals of its own: at the first request that is not plainly good, it gives that request and the connection to the gate.

| | Per CPU-second | Requests a second | Load |
|---|---|---|---|
| The gate, wrk, 9,000 connections (above) | 21,000 | 78,000 | Busy |
| The shortcut, wrk, 27,000 connections, two runs | 25,500; 25,100 | 128,000; 138,000 | 44; 59 |
| The same with `Naps`, beside the second of those | 28,000 | 148,000 | 59 |
| The shortcut, `bench day --scale 0.05 --rate 250000 --via pipelined --connections 1500` | 64,000; 49,000 | 248,000; 256,000 | 58; beside a cluster at 5M/s |

The first two rows differ in rate as well, which spreads the cluster's fixed cost. In profiles at 30,000 to 40,000 requests a second, a request's
time outside the kernel fell from 22 to 15 us. The loops were then waking 50,000 times a second, and `Naps` made that 5,000.

Without pipelining the target is still missed. Of the 36 us that a request takes, 12.5 are the kernel's on the event loops, 8.5 ours there, and the
rest the cluster's fixed cost, the compiler and other threads' system calls.

## 50,000 connections

Three runs of wrk held 16,700 connections to each of three nodes, each posting once in 5 s (`experiments/http-gate/many.lua`). There were no
errors. The nodes used 1.1 cores in all, and under 8 KB of heap a connection. The p99 of the answer was 175, 201 and 628 ms on the three
nodes, over a minute that includes connecting.

## Reading

722,762 alerts came through server-sent events for 5 to 7 CPU-seconds of the nodes, and through the binary feed for 2, both including
the idle cluster's 0.4 a second. The binary feed ships stored bytes, and leaves hashing the IDs and writing JSON to the reader.

## Every interface, small and large

`experiments/interfaces.sh` ran once on three nodes, at a load of 60 to 90. Commands include about a second of starting Java.

| Interface | Small | Large |
|---|---|---|
| `zones import`, 10 and 300,000 zones | 1.6 to 2.4 s | GeoJSON 65,000 a second, one a line 62,000, KML 60,000, CSV of circles 45,000, of WKT polygons 28,000 |
| `send`, 10 and 3M rows | 1 s | CSV 778,000 a second, NDJSON 476,000, GPX of one device 284,000 |
| A device, a box, a zone's devices or revisions | 18 to 109 ms | 19 to 363 ms |
| Visits as JSON; as CSV | 25 to 38 ms | 145 to 427 ms a page of 10,000; 205,000 a second |
| Positions as JSON; as CSV | 17 to 37 ms | 216 to 362 ms a page of 10,000; 217,000 a second for one device, and 46 MB a second for all |
| OsmAnd, Traccar | 12 and 15 ms on one connection | 10,500 and 9,800 a second on 1,000 connections, which each wait about 90 ms |
| MQTT, one client | 0.2 s with connecting | QoS 0: 163,000 a second, as sent. QoS 1: 31,000 with MQTT 5, and 460 with 3.1.1 |

The last figure is the client's window of 20 messages over the time to save. With Nagle's rule on, as in Mosquitto, a window even takes two saves: the first message goes alone, and the others follow its
acknowledgement. I guessed that owners' pacing was the cause, and gave a sender that awaits each answer 200 free turns and not 8. Four alternate runs went from 452 to 474 a second to 565 to 608, and without Nagle from 592 to 662 to
849 to 920. A third more did not seem worth the extra log entries that a wrong guess would cost every quiet shard, so I took it back. A wider window gives sixty times as much, and the manual says so.

## A real Traccar

I built Traccar 6.14.5 from its source, gave it the manual's four settings, and sent it a trip by OsmAnd and another by GPS103. Our sample of its JSON had been written from its model, and was wrong in a way that mattered. We relied on
`outdated` to mark heartbeats, but that field is never serialised. A heartbeat is an exact copy of the last fix, which is harmless. Before the first fix it is 0,0 on 6 January 1980, and that one row became the device's clock: its
enter was dated 1980, its linger never came, and 20 minutes at a dock read as 5. The reader now passes that row over, and the engine no longer trusts such a time from any sender.
