# Where a position's time goes at scale 1

Subject: Measurements. Status: a record of runs.

## Problem

The [new order stage](cost-of-the-new-order-stage.md) made the cluster 30% slower than 0.3.0. Harnesses of one shard then showed gains in the [engine](one-judgment.md), the [log](packed-entries.md) and
[a node's fixed costs](what-a-node-pays.md), and yet a run at scale 1 showed none. Nobody had profiled that scale.

## Method

Three nodes with heaps of 10 GB shared one machine of 32 cores with the generator, on `day` at scale 1 with seed 88201. async-profiler sampled them every 2 ms from second 60 to second 150. Each column is one run, and they
were made one after another, beside light work at idle priority. The alerts were not checked, so these are profiles and not figures. The new code is commit 4e360a2b.

## Nanoseconds a position, for all three nodes

| Part | 0.3.0 | New, with `--rest never` | New, with [hand-offs](hand-offs.md) |
|---|---|---|---|
| Engine: order and episodes | 532 | 914 | 521 |
| Engine: track filter | 323 | 421 | 214 |
| Engine: zone index | 370 | 420 | 260 |
| Engine: sweeps and timers | 86 | 176 | 116 |
| Engine: decoding, and finding the device | 194 | 180 | 126 |
| The rest of the apply loop, with unpacking | 52 | 154 | 117 |
| Checkpoints and hand-offs | 94 | 145 | 239 |
| Sockets between nodes | 275 | 280 | 362 |
| Raft, with the log's writes and syncs | 475 | 358 | 370 |
| Clients' sockets, routing and admission | 500 | 520 | 531 |
| The owner's thread, with packing | 86 | 151 | 151 |
| History and feed | 328 | 365 | 350 |
| Chores, with the reviews of late positions | 106 | 243 | 273 |
| Scheduling virtual threads | 83 | 81 | 79 |
| Compiling | 206 | 480 | 393 |
| Collecting garbage | 85 | 256 | 219 |
| **The processes' CPU time, which includes about 300 that was not sampled** | **4,070** | **5,505** | **4,673** |
| Bytes of requests between nodes | Not read | 73 | 115 |

## What it shows

- The profile is flat. No method has over 1% of it, and no part over a sixth. Twice the rate of 0.3.0 is 2,035 ns, and everything outside the engine alone is over 3,000.
- Only two fifths of the loss is in the engine. A third is compiling and collecting, which no warm harness sees: there is more hot code, and a device with a gap holds more objects.
- Hand-offs gain 1.18 times. The earlier probe had hidden that behind a busy host.
- Fewer and packed entries took 117 ns off Raft and the log, and put about 165 on the owner and the apply loop. Packing saves bytes, not time.

## What we got wrong

We tuned each part in its own harness before anyone had seen the whole. A run like this takes five minutes, and should have come first.
