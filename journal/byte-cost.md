# What a byte costs between the socket and the engine

Subject: The data path's speed. Status: current.

## Problem

A row is 31 bytes, yet carrying it to three disks cost about 1,750 ns of the cluster's 4,900. Once followers rest, that is most of what is left.

All figures are ns a position, for three nodes together, from `waypost bench --files DIR --rate N` on the `day` files. They come from
async-profiler with kernel stacks on every thread, scaled to the run's CPU. The machine was shared, at the load given, and these are single runs.

| Thread | Before: 2M/s, load 18 | After, with resting followers: 2.5M/s, load 49 |
|---|---|---|
| Compiler | 450 | 317 |
| Log writer | 272 | 82 |
| Peer connections | 232 | 280, which now includes checkpoints and segments |
| Client connections | 200 | 151 |
| Checkpoints, and now receiving them | 191 | 125 |
| Collector | 178 | 100 |
| Feed and other virtual threads | 72 | 82 |
| Owners, appenders and Ratis's other threads | 130 | 85 |

We aimed for 600 in all, and reached about 1,200 at this rate, or 900 without the compiler. At 5M/s on a quiet machine, beside one other cluster,
the whole cost 1,675 ns with a p99 of 169 ms: peer connections 290, client connections 100, the compiler 70 and the collector 60.

## The log writer

Ratis writes zeros over each entry's place, then the entry, and checksums it in plain Java. We took the second write for the waste. It was
15 ns. The checksum was 59, and **allocating the page cache's pages was 107**: this kernel zeroes each, and the hypervisor must back it first.
Dropping closed segments from the cache, as we did, did not prevent that.

| Option | |
|---|---|
| A setting | There is none. Preallocation is never less than the entry |
| Ratis's "state machine data", in files of our own | Two syncs an entry, and a second log to recover. Not built |
| One log for all shards, with one sync | Ratis has no seam for its log. Not built |
| Replace one class, `SegmentedRaftLogOutputStream`, with direct I/O and the JDK's CRC-32C (chosen) | 272 to 90. The bytes on disk are the same, so Ratis's reader and `LogInspector` check it |

The price is a class in Ratis's package, to be compared with theirs at each upgrade. A test fails if theirs is the one loaded.

Direct I/O for checkpoints and segments saved another 170 ns, and was taken out again. With resting followers, each of those files is read
twice right after it is written, and a follower's checkpoint should be in memory when it is elected.

## Peer connections: near their floor

Two `Peers` in one JVM, calls of 500 KB, CPU of both sides in ns a byte. The variants of a block ran at the same moment, twice.

| | |
|---|---|
| The JDK's TLS, as it was | 2.1 to 2.3 |
| The same, encoding straight into the connection's buffer, with larger reads | 2.0 to 2.3 |
| The same with BoringSSL (chosen) | 1.7 to 1.8 |
| | |
| That, with pooled buffers (chosen) | 1.6 to 1.7 |
| With epoll in place of NIO | 1.5 to 1.7 |
| With 256 KiB or 2 MiB encrypted ahead, in place of 64 KiB | 1.8 to 1.9; 1.6 to 1.7 |

We expected a native provider to halve it. But AES is only an eighth, and the JDK uses the same instructions. The largest item, a tenth, is
the kernel zeroing socket buffers. Writing time as a difference from the previous row would save 4 bytes, or about 45 ns, and cost about 25, so
rows stay as they are.

## Fresh memory

At 4M/s on a quiet machine, the collector's threads used 1.9 cores, of which 1.6 were in the kernel: the first touch of a growing heap. One such
pause took 157 ms, with 0.06 s of user time and 0.93 s of system time. The profiler missed two thirds of this, which only `/proc` showed.
With `-Xms5g -XX:+AlwaysPreTouch` the collector took 0.07 cores at 1M/s, where it took 0.4 to 0.7 without.

A virtual machine that has only just booted is worse still, since the hypervisor has backed none of its memory. The first run on one gave 252,000 per CPU-second at
1.5M/s, beside a cluster whose collector spent 1.7 cores in the kernel. A busy machine that had been up for hours gave 325,000 to 430,000 at 1.2M/s.

Touching the heap at start is advice for a machine that runs only a node, and not the default. A fixed heap of half the machine would be wrong on a laptop, and
touching a heap that may still grow moves the whole of each growth into one pause.

## The compiler

It takes 0.6 to 0.8 cores for the first minutes at any rate. It is working through code that runs once an entry or message, at 15 ms a method.

| At 1.2M/s, side by side, 30 to 45 s in, thousandths of a core | Compiler | Ratis's threads, with the engine | Connections | Owners and feed |
|---|---|---|---|---|
| Default | 703 | 924 | 604 | 194 |
| `Tier4InvocationThreshold` and its two relatives ten times as high | 224 | 1,008 | 787 | 265 |

Most of the saving went on running profiled code for longer, and the rest is only put off, so the defaults stay. `-XX:MaxInlineLevel=6` with compact headers saved nothing (683 against 630).
Thresholds a fifth as high finish sooner: at 1M/s the cluster took 8.4 cores against 6.9 in the first 10 s, and 2.2 against 2.3 from 30 to 100 s.
That is within the noise, and the first seconds are when a small node has no core to spare. Over those 70 s the compiler averaged 0.17 cores, so a
run with 30 s of warm-up overstates a long-running cluster's cost.
An AOT cache was not tried: it needs a training run under load with the very JDK and jar that the user has.

## A slow disk, and distance

`bench --files DIR --rate 800000 --warm-up 25s --duration 20s --url` against three local nodes, one run each, at a load of 55 to 68. The
[tools](experiments/slow) are a preloaded library and a proxy, since this kernel has no netem.

| | Per CPU-second | p50 | p99 | Slowest |
|---|---|---|---|---|
| As it is | 350,000 | 83 ms | 177 ms | 263 ms |
| 5 ms more for each sync | 360,000 | 73 ms | 285 ms | 379 ms |
| 2 ms of round trip between nodes | 415,000 | 78 ms | 160 ms | 285 ms |

An entry waits for one sync and one round trip, so neither shows at the median. The differences in CPU are the machine's noise.
