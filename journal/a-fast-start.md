# A fast start

Subject: Replication and failover. Status: current.

## Problem

[Earlier tries](cold-start.md) did not shorten a cold start. At scale 1 on three machines of four cores, a new fleet was still 7 s behind after 90 s, and the optimising compiler took a whole core on each node for 100 s.
Owners judged on about one core of the four. [The runs at scale 1](disasters-on-three-machines.md) have the timelines.

## What the compiler does

One node on three cores got 270,000 positions a second of `day` at scale 0.1, which is what an owner gets at scale 1. Its compiler's log (`-XX:+LogCompilation`) covers 50 s.

- The engine and `geo` were 60% of the optimising compiler's time. I had expected a long tail of glue, as the earlier entry found.
- Single compilations took 0.5 to 1.5 s. The same tree of calls was compiled below `finishAll`, `finish`, `Judge.move` and `Transitions.open`, since none was ready when the next was chosen. One trap throws a whole tree away.
- It parsed 2.8 MB of bytecode, of which 30% was the machinery behind `MemorySegment.get` and other variable handles, at 630 bytes a read. Unoptimised code makes those calls one by one.

## Options

Each row is one run of that node, on a shared machine. The generator had one core, and was itself up to 1.4 s late in the first seconds. The last column is from [WarmUpCost](experiments/WarmUpCost.java), with six warm JVMs sharing one core.

| Option | Alerts' p99 in seconds 0 to 10, and 10 to 20 | CPU-seconds in the first 30 s: judging, optimising | A warm engine's CPU; its compiler's |
|---|---|---|---|
| None, twice | 3.8 and 2.0 s; 6.2 and 3.5 s | 28, 29; 28, 28 | 1,006 and 1,014 ns; 29 and 27 s |
| Never inline the 49 largest trees | 5.2 and 0.9 s | 22, 25 | 975 ns; 21 s |
| `FreqInlineSize=100`, `InlineSmallCode=800` | 3.8 and 0.2 s | 18, 14 | 1,077 and 1,065 ns; 11 s |
| **`FreqInlineSize=150`, `InlineSmallCode=1000`** | Not run | Not run | 1,017 ns; 14 s |
| **A rehearsal** | 3.0 and 0.2 s | 11, 18 | |
| A rehearsal, with 100 and 800 | 1.2 and 0.2 s | 12, 6 | |

The flags that were chosen halve the compiler's work for under 1% of a warm engine. The list of methods costs a warm engine nothing, but names would go stale with each change of the engine, and it saves half as much.

## The rehearsal

The earlier warm-up ran while the node opened its files, when no core is free, and among zones of its own. This one waits until the node is idle, and uses the real catalog, so that the compiled code meets the same kinds of memory and shapes.
`Troupe` parks and drives 10,000 vehicles near randomly chosen zones, with lost, late and repeated positions. Twelve such acts are 3.6M positions and take about 20 s of two cores. An entry of 16 KiB or a takeover ends an act at once.

It runs only on a node with 500,000 zones, since small fleets need none and a laptop should not pay for it. So it helps a new fleet whose zones came first, and a node that joins or returns to a quiet cluster. It does nothing for a restart under load.
Sockets, Raft, the history and the feed stay cold. I did not measure whether code that was compiled from its profile is slower in the long run than code compiled from a real fleet's.

## Opening the catalog

With 20M zones a start copies 3 GB into fresh memory. On virtual machines whose host takes free pages back, one thread needed 10 s for that, three quarters of it clearing pages, while three cores idled. `Stripes` now reads and checks on every core.
A node that came back served after 19 and 18 s without it, and after 11 s with it. Where the pages were still at hand it took 5.5 to 7.3 s without and 6.4 to 9.1 s with, so there it shows no gain.

Ratis checks each entry of each log at a start, with a CRC from tables that took 1.3 CPU-seconds a node. The JDK's now stands in for it. I did not time a start before and after.

## The audit's first seconds

Its stories are too small for a rehearsal, and run with the quick compiler alone. On three cores its calm p99 was 6.4 s, with the cores full for 8 s. Loading classes and linking lambdas were 6% of a profile of those seconds, and no part was large.
So neither a cache nor warming would cure it there.

On eight cores of its own, beside the rest of CI, it was 5.6 s, so its check is still not binding. There the first second's saves took 0.76 s at the median, and later seconds' 0.1 to 0.5 s.
A wait grows by up to three times such a save. The cause was [later found](bugs/cold-cluster-misses-promise-5.md) in the sizing of the heap.

## Not kept

| Idea | Why not |
|---|---|
| A higher priority for the compiler | Lowering the others cannot be undone without a privilege, and threads inherit it. Left on, it did not help under lasting overload |
| An ahead-of-time cache by default | It saves 2 to 3 s of a start, holds no machine code, and needs a training run of 30 s with the very jar and JDK. The manual still says how to make one |
| [Each read of the index in a method too large for the quick compiler to inline](experiments/disasters/reads-apart-from-cold-code.patch), so that cold code calls an optimised one | Built. A cold engine's first pass took 2,446 and 2,376 ns a position, against 2,431 and 2,440 |
| `Unsafe` in place of `MemorySegment` | It would remove 30% of what the compiler parses, and probably much of the cold code's cost. The interface is being removed. Reading each row of the index with fewer, wider reads would gain part of that |
