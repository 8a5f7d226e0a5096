# What else an ordinary position costs

Subject: The engine's state and speed. Status: current.

## Problem

The aim was to halve the engine's 1,150 ns. [Vectors](vector-lanes.md) took an eighth. This entry has the rest that was tried. **The aim is missed**: the engine takes **0.82** of what it did in the harness, with the same alerts and digest. That is 873 ns against 1,068, and 1,038 without vectors, before the last two changes below.
A cluster should gain some 50 ns more, since dealing cost it 83 ns that the harness does not show. No profile at scale 1 has been taken since.

## The machine

A small C program on the same busy cores gave these prices. There are no hardware counters.

| | |
|---|---|
| Independent additions | 13 in a ns, at 3.5 GHz |
| A read that waits alone, among 0.5, 2, 8 and 1,000 MB | 11, 94, 148 and 274 ns |
| The last, with 8, 32 or 512 reads in flight | 38, 17 and 11 ns |

So all that is not in a core's own megabyte is nearly as far as memory. And a loop that reads ahead must be very short, since the processor sees only about 450 instructions at once.

## What was kept

The figures are ns a position in [ColdDuel.java](experiments/ordinary-position/ColdDuel.java), by the profile of each stage. Whole builds differ by about 3% for no reason.

| Change | Its own gain |
|---|---|
| One word for each operator and one table for their clocks, both read from end to end before a slice's rows | Reading operators ahead: 40 to 15. The lanes had already taken it from 52 |
| A search takes the entries and the room that the look-ahead found, in `Surveys` | `ZoneProbe.move`: 60 to 43. The look-ahead rose by about 3 |
| The look-ahead follows a device's first suspect, skips repeats, and reads what tentatives need | About nothing in all: it moves waits from the second pass into the look-ahead |
| Timers are read ahead in the tick in which they fire. Asking when the next was due used to read them, a tick too early | `millisUntilDue`: 6 to 3 |
| A batch is dealt to its slices in one pass, with the first 24 bytes of each key | Dealing and comparing keys, on three nodes at scale 0.15: about 65 to 55. In the harness it lost 6 |
| Each part is read in order before rows are dealt to it, as 48 streams of writes are more than the processor fetches ahead for | Dealing, on those nodes: 50 to 17. That run was at an earlier moment, and finding rows took half as long in it too, so about half of this is sure |
| No step is announced for a device that stays clear, and is left only for a linger or a tentative | The look-ahead: 89 to 82 |
| Rows start on a cache line. They had grown so that each took five lines, and the read-ahead missed the filter's | None that a duel could show |

## What lost

The patches are beside the harness.

| Idea | Result |
|---|---|
| Reading the whole batch once before the slices pick their rows | In a cluster, picking and the keys still took 49 ns |
| Frames of 32 lanes in place of 64 | 1.01 |
| Groups of 512 rows in place of 128 | 1.02. The look-ahead gains 11 ns, and the passes lose more |
| `-XX:LoopUnrollLimit=0 -XX:LoopOptsCount=5`; the JVM's own limits on inlining | 1.02; 1.04 |
| Filing new timers in their buckets together | 10 ns to 8, which is not worth the code |
| Reading three lines of each cell at once | 33 to 35 |
| Not encoding episodes again for a device that stays in a margin | 2 ns |
| Reading the zones ahead for a held position whose gap is about to be given up | It costs 9 ns and saves 2 |

The harness empties the caches by reading 64 MB, and that evidently leaves a batch that was just written in the last level. So it showed 10 ns for picking rows where a cluster had 46, and only a cluster can judge the dealing.

## What stands in the way

The second pass, with its look-ahead and the timers, is two thirds of what is left. Each position was timed, in a run of 1,027 ns:

| Why it left the first pass | % of positions | ns each, first in a slice's turn; after eight | ns a position |
|---|---|---|---|
| It follows a suspect | 4.5 | 4,900; 2,900 | 136 |
| Something is tentative | 2.2 | 4,200; 2,400 | 56 |
| It is searched, and raises no alert | 3.8 | 2,100; 1,200 | 49 |
| A timer gives its gap up | 0.6 | 14,400; 5,200 | 47 |
| It is a straggler | 0.09 | 41,000 | 34 |
| It raises an alert | 1.1 | 3,800; 2,400 | 28 |
| All others | 10 | | 85 |

I guessed that these wait for memory, and they do not. Samples by instruction are spread evenly over 380 kB of compiled code, and only the loops that read ahead have peaks. Neither the compiler's flags nor larger groups move them.
So it is the number of instructions and of unforeseeable branches, and it falls only if the rules do less. Two positions in a hundred are suspected, where a quarter of one is a glitch, and that costs about 200 ns in all. Gaps and stragglers cost as much.

These were not tried, and their gains are estimates:

- Holding fewer suspects while no edge is near. It changes the filter's state, so it needs new rules and the accuracy runs: up to 100 ns.
- A repeat of a position that is suspected or held still opens a ledger, 3 times in 10,000 positions at 40 µs each: 10 ns.
- A small gap encodes its device's whole row, and each later position, as varints: 25 ns.
