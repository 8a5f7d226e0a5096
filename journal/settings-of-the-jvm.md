# Settings of the JVM in the main number's own run

Subject: Measurements. Status: current.

[The main number](main-number-of-0.6.0.md) was lower where each node saw 32 cores than on three nodes of four. So [wide.py](experiments/where-the-time-goes/wide.py) ran that very benchmark with one setting after another, and summed each kind of thread.
Each row is one run of `day` at scale 1 with seed 8104, in the order given, on a machine that ran nothing else. All promises held. The parts are ns a position on all three nodes, and the kernel's share is in brackets.

## With twelve shards and no vectors: 29f77ae1

| Setting | Positions per CPU-second | Applying | Collector | Compilers |
|---|---|---|---|---|
| The launcher's | 186,719 | 3,136 | 274 (235) | 205 |
| `ActiveProcessorCount=4` | 166,114 | 3,617 | 79 (5) | 336 |
| A first heap of 12 GB, six collector threads and compact headers | 175,998 | 3,492 | 49 (7) | 234 |
| The JVM's own limits on inlining | 172,697 | 3,391 | 108 (11) | 384 |
| A first heap of 12 GB | 173,839 | 3,527 | 76 (3) | 249 |
| Compiling at 0.3 of the usual counts, and six collector threads | 182,057 | 3,439 | 74 (9) | 207 |

**My guess that pools sized for 32 cores were the cause was wrong.** Sizing them for four gained nothing. Applying drifted by a tenth between runs, which is more than any of these settings is worth.
One thing did stand out: in the first run the collector spent 235 ns in the kernel. G1 gives memory back after a marking, and a run that must then grow again pays for fresh pages.

## With six shards and vectors: 7a82fd73

| Setting | Positions per CPU-second | Applying | Collector | Compilers | Kernel, in all threads |
|---|---|---|---|---|---|
| The launcher's | 235,393 | 2,502 | 183 (156) | 238 | 579 |
| **A heap that never shrinks** | 253,796 | 2,391 | 86 (3) | 239 | 293 |
| The same without the Vector API | 235,380 | 2,789 | 71 (3) | 215 | 269 |
| It never shrinks, with earlier compiling and six collector threads | 254,944 | 2,448 | 64 (3) | 219 | 279 |
| The same without the Vector API | 230,677 | 2,883 | 65 (2) | 221 | 265 |
| The launcher's | 239,097 | 2,526 | 76 (3) | 256 | 284 |

The launcher now sets `MaxHeapFreeRatio=100`. The runs differ by 7%, but only the kernel's 290 ns in one of the two is shown to be its doing, and the rest may be drift. So it is worth about 150 ns on average.
Its price is that a node keeps its largest heap until it is restarted. It was always allowed that much.

Earlier compiling and fewer collector threads gained 0.5%, which is noise, and are not taken. **The [vector lanes](vector-lanes.md) gain 8 and 11% of the main number by themselves**, or about 400 ns.
