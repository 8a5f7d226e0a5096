# Ordinary positions go through vectors

Subject: The engine's state and speed. Status: current.

## Problem

At scale 1 the engine took 1,150 ns a position on each of owner and standby, half of all the cluster's time. Its first pass was 400 ns of that: the filter 178, the rules round it 170, and reading the operator 52.
Scalar code had been tried in every shape ([ordinary-positions.md](ordinary-positions.md)). The filter is a long chain of divisions with a dozen branches that hang on noise, so only vectors were left.
An earlier prototype showed that they work, but needed an incubator module to build, ran only on AVX-512, and made a cold start far worse.

## The design

| Part | What it does |
|---|---|
| `lane.Formula` | Records operations on lanes of ints, floats and masks. It shares equal terms and drops unused ones |
| `lane.KernelWriter`, `VectorCode` | Turn that into a class that calls the Vector API, with `java.lang.classfile`. Nothing else names that API, so the build needs no flag, and a JVM without it runs as before |
| `FilterLanes`, `JudgeLanes` | The filter's and the judge's way with an ordinary position, as one formula of about 950 operations |
| `ShortWay` | Fills 64 lanes, and writes the positions that are ordinary in every way to their rows. It leaves the others untouched |
| `Foresight` | Hands the long way the filter's result, so that a position near an edge, with no `seq` or of a watched operator also skips the scalar filter |
| `VectorPractice` | Turns it on and off |

On `day` the short way finishes about three positions in four, by the prototype's count under nearly the same conditions.

## It is a second copy, on three conditions

The scalar code remains the only statement of the rules. The lanes decide nothing that it would not, share its constants, and hand back whatever they do not know.

**A test proves it equal.** Tests run with the module.

- `FilterLanesTest` takes 3M positions of receivers of every quality, rate and latitude through both filters. 56% are taken by the lanes, and must agree to the bit.
- `ShortWayTest` gives two sliced engines the same entries, with edits, settings, delays, gaps and job zones. Only one uses vectors, and their alerts and saved bytes must be equal.
- In a running cluster, replicas switch at different moments and compare digests, so a difference would be seen there too.
- Once, the engine's 1,426 tests were run with the lanes forced on for groups of any size. The short way finished 27M positions, and none failed.

**A cold start is no worse.** Uncompiled vector code is some fifty times slower than the scalar code, so no position ever meets it. A node does nothing until it has had 15 busy seconds, or 60 if it is behind.
One thread then runs the kernel on an empty frame until a run allocates nothing, which shows that the JVM has put the vectors in registers. That takes 1.4 to 4 s of the compiler, once. It looks again every second, and turns the lanes off if that is no longer so.
What remains is that the module adds about 0.1 s of CPU and a line of warning to a start, and that the plain loops of `ShortWay` are compiled after the switch. No restart under load was timed with and without it.

**Other processors are served.** The kernel is written for the width that the JVM prefers. With AVX-512 it takes 20 ns a position on warm data, and with `-XX:UseAVX=2` it takes 29. With fewer than eight lanes, as on most ARM cores, or if it never compiles, the node stays scalar. No ARM machine was at hand.

## Measured

[ColdDuel.java](experiments/ordinary-position/ColdDuel.java) has builds take turns on one shard of scale 1, with 20M zones and the caches emptied before each entry. The machine was busy, and all gave the same alerts and digest.

| ns a position, in one duel | Before | With vectors | The same build without |
|---|---|---|---|
| The engine | 1,091 | **978** | 1,112 |
| Its first pass, with the operators | 347 | 212 | 352 |

That is 0.88 to 0.90. [The changes that followed](memory-of-the-first-pass.md) bring the first pass to about 190. Of that, the kernel takes 30, filling it and the conditions 40, writing rows 40, and the positions that are left 60.

Three nodes at scale 0.15, on three cores with the generator, switched within four seconds of each other. Their first pass then took 172 ns. All promises held in both such runs. In the second, one node saw a single run allocate, and turned the lanes off for a second. It now tries again at once.

## Options that lost

| Option | Why |
|---|---|
| Calling the Vector API from ordinary source | A vector that crosses a call is boxed, so the filter would be some 600 lines with no helper, cut into methods by hand. The build would need the module too |
| Letting the JVM vectorise plain loops | JDK 25 does not vectorise a choice between floats, or a float's bits. Not built |
| Interpreting the formula a column at a time | It would compile sooner, but store every term. I estimated 18 ns more. Not built |
| Stages of 140 operations in place of 60 | The JVM stops inlining, and the kernel never ceases to allocate |
| [Each stage for all vectors before the next](experiments/ordinary-position/stage-by-stage.patch) | 35 and 34 ns. The kernel is bound by throughput, not by its chain |

## Wrong guesses

- I expected the whole short way to take 35 ns, from its instructions. It takes 110. These cores share their units with other machines, and run about 1.5 instructions a cycle.
- The first duel showed no gain at all. A build's rare paths are still being compiled during its first 8M positions, so only its second duel counts.
- `ShortWayTest` first had a floor of one position in twenty on the short way, and some seeds missed it. Its few fastest devices sent most positions, and all lived among edges. The fleet was mended, and the floor raised to one in ten.

## What is left

- The lanes leave out a place that is repeated exactly, as parked receivers that hold their place send, and intervals over 66 s.
- Devices with no `seq`, with job zones, or whose operator watches for silence or speed get the filter from the lanes, but not the short way.
- Only nodes turn it on. `replay` and the engine's own benchmark stay scalar.
