# Positions that keep step go by their number

Subject: The engine's state and speed. Status: current.

## Problem

A sound device's lost or delayed position went the same way as a broken counter's. It got a ledger, hashes, a search, an outage and a retrace. So 7% of devices had objects on the heap, which a node at scale 1 kept stowing, encrypting and fetching.
In the storm, one row in eight went that way, and each row made 800 B of garbage.

## The limit

In a profile of the storm's rows, the filter and the zones take about 290 of 620 ns. Decoding takes 30, and holding half of the rows and reading them back about 40. So 360 ns is the least by these rules.

## What was built

There is one condition: the counter and the clock agree on each step, to a tenth. Each way gives up at the first thing that it does not expect, and leaves state from which the next one down can go on.

| Way | For | State |
|---|---|---|
| `LoneGap` | One live position after up to three missing | About 50 B in a slab, and no ledger |
| `SteadyUpload` | The rows of an upload after its first | None. It lengthens a run |
| `InStep` | Any position in a gap, or beyond all | The ledger's own runs, with no hashes. They are worked out if a search needs them |
| `GapNotes` | The minute after a small gap is given up | One array of about 600 B. `SmallGaps` makes the objects of it when something looks |

I first planned a second structure for held backlogs, flat and apart from the ledger. Keeping the ledger's runs meant that queries, erasure, compaction and the hand-over needed nothing new for them, and `UploadTest` still compares bytes.

The notes are not a ring for the whole engine, as the prototype's were. A ring's offsets differ between replicas after a restore, and the digest hashes the snapshot. Notes may hold several gaps and lie beside older outages, where the prototype's served only a device with no past.

## What each gains by itself

[GapCost](experiments/GapCost.java) has the builds take turns at each tick on one thread. The machine was shared, and one build's time varied twofold between runs, so trust the ratios. Each is from the last pass of one run. The alerts were the same byte for byte, but for the last change, which gave as many in another order.

| Change | Workload | Speed | Bytes allocated |
|---|---|---|---|
| `InStep`, `SteadyUpload` and the notes, which were measured only together | The storm's backlogs | 1.57 to 1.69 times | 930 to 140 |
| The same | `day` | 1.05 and 1.12 times, in two passes | 86 to 56 |
| A lone straggler is mended straight from the notes | `day` | 1.06 times | 62 to 56 |
| `LoneGap` | `day` | 1.04 times | 56 to 31 |
| A repeat is known by the row although the device has a ledger | `aged`, where every device has left an outage | 1.16 times | 197 to 143 |
| A held row of backlog leaves its room in the tick to one that has waited | Backlogs in 72 s, with room for 20 held rows a tick | 1.10 times; 34% held, not 41% | 292 to 142 |

With all of them, and [losses as small gaps](losses-in-a-backlog.md), against the same build with both provisions off:

| | Off | On |
|---|---|---|
| `day` at scale 0.03: ns and bytes a position | 912; 103 | 791; 29 |
| Its checkpoint, bytes a device | 161 | 144 |
| Backlogs in 12 s: ns and bytes a position | 1,213; 808 | 767; 144 |
| Backlogs in 72 s | 1,372; 813 | 901; 128 |
| A storm device: bytes counted, and in a checkpoint | 6,780; 4,500 | 3,700 to 4,000; 2,300 |
| `rough` at scale 0.006, in a first pass | 6,589; 800 | 6,405; 745 |

`rough` has no wrong visit either way. The best pass of the backlogs took 648 ns, in a run where the old way took 900. **So the aim of under 650 ns was met only at the machine's fastest, and an upload still allocates.** Its garbage is each part's first row, and the blocks of held rows.

Nothing here was measured at scale 1 or in a cluster.

## Wrong guesses

- I expected the notes alone to end most of `day`'s garbage. The ledger that held one position for 3 s made more.
- With the notes, a straggler became dearer, since it first had to open them. Only mending from the notes made the two a gain together.
- I first had the timer release a position whose gap had just been filled. A waiting straggler was then mended one position sooner than the reference model has it.
- I took the notes to be independent of older outages. But when one expires, the front takes in the run before it, and opening the notes afterwards lost that it was loose. A very late position there then passed for a copy, with no review. No suite found that; a reading did.
- My first test of the room for held rows passed without the change. A gap that is filled needs no room, and only a wait that runs out does.

## What is left, largest first

1. **Fleets with no `seq`, and `rough`.** In separate runs they cost roughly three and five times as much as `day`, and allocate 480 and 750 B. Nothing here helps them.
   In `rough`, 7% of positions go the whole way for a counter that skips by habit, 5% for one that is ignored, and 3% for the 256 positions after a clock's step. The first kind unpacks and packs its ledger each time; with the stride in the row it could be ordinary.
   With no `seq`, 2% follow a start from rest and 1.4% a gap or an uneven step. `LoneGap` and the notes could serve those.
2. **A storm device takes 3.3 to 4 kB of heap,** measured after a collection. That is about 1.1 GB at scale 1 for each copy that judges. Full blocks leave the heap, but each held run keeps about 1 kB of objects and its unfinished block, and each loss its notes.
3. **Aged devices** unpack and pack their past for each small gap, only to set `loose`, and for each enter and exit. That is about a fifth of `aged`. The first could be a bit in the row.
4. **Trackers whose steps vary by over a tenth** are not in step. Times in whole seconds at a 5 s beat can do that.
5. **An edit still waits for the drain** to reach a parked device whose last position queued as backlog. The engine cannot tell whether that device's later positions are stuck in the same queue, so the log would have to say how far each queue has been read.
6. A straggler still takes two twins. The one that checks for other changes could go, if presumptions and sweeps broke the notes off.
