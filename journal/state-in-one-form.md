# One form for a shard's state, packed in one pass

Subject: The engine's state and speed. Status: current.

## Problem

At each checkpoint an engine went through its devices three times: to audit them, to copy their rows and encode their extras, and to pack the copy on another thread.
The first two stopped the shard. The copy was 320 bytes a device of young garbage, which lived long enough for the collector to move it.

The audit named a device's fields by hand, and left out its outages, tentatives, pins and pulse, and all that operators and sweeps keep. A standby's checkpoint was compared with the owner's,
but a difference meant nothing, since either might have stowed what the other had on the heap. Once pasts spilled, only 14% still matched. So replicas could differ unnoticed.

## The design

Under rules 6, **equal state is saved as equal bytes**. The audit is then the CRC of each page as it is packed, and the same capture becomes the checkpoint. Nothing can be in a checkpoint and
not in the digest. `Part` lists what a device has, and `WholeStateTest` flips each number in a device's objects to see that the bytes change.

These had forms that depended on a replica's history:

| What | How it differed | Now |
|---|---|---|
| Episodes | The order of free openings, and whether equal ones were shared, followed from when they were last decoded. Some lay in a cell on one replica and in an object on another | `OpeningOrder` sorts and merges the openings. Short or long goes by the length of the bytes |
| Long pasts | Stowed, or not | Always written as if stowed |
| Notes by zone, retired devices, a sweep's orders | Hash order | Sorted |
| Many pins | Open for the last device that used them | Put away first |

The first entry under rules 6 encodes all episodes and pasts afresh, since what 0.5.0 left differs between replicas. The state has a format number of its own, and `FormerSnapshot` keeps the old bytes for rules 4 and 5.

## Raw or packed

The study proposed rows and cells that are their own checkpoint, with nothing to pack. These figures are for 333,000 devices, in ms of one thread. The raw column is put together from its parts, and was not built.

| | Raw | Packed in one pass |
|---|---|---|
| Rows and cells | 9 to 23 | 40 to 55 |
| Extras, suspects, tentatives and notes, which neither form can copy | 30 to 45 | 30 to 45 |
| Checksums, and writing past the page cache | 35 | 16 |
| Bytes | 125 MB | 50 MB |
| A node's disk, with a save every 12 s and a checkpoint every 48 s | 57 MB/s | 23 MB/s |
| Between racks, if a keeper gets every third | 13 bytes a position | 5 |

Raw saves a sixth of the CPU at best, and costs two and a half times the bytes. A cloud's plain disk takes 125 MB/s, and the log needs its share on time. So rows stay packed. Raw pages would also
have needed a second pass for the digest, as they hold clearances and stale bytes that differ between replicas.

## Measured

`experiments/SnapshotCost.java`, on 111,000 devices of `day`, from second 80 to 100. The two runs were a few minutes apart on a busy machine, and judging took the same 900 to 1,200 ns in both.

| ns a device | Before | One pass |
|---|---|---|
| Audit and capture, which stop the shard | 350 to 490 | 310 to 340 |
| Packing and writing out, on another thread | 160 to 220 | 10 |
| Loading | 670 to 700 | 500 to 530 |
| Garbage | About 400 bytes | None, as its sheets are pooled |

A checkpoint with its audit thus costs 0.55 of what it did. **The target of 50 ms is missed on one thread:** 333,000 devices take 100 ms here, and about 140 ms of CPU on a busy node at scale 1. Slices are captured side by side, so it is met only while two more cores are free.

A compaction now copies an engine page by page, and no longer through an encrypted spill. It still takes 2.8 µs a device. Half of that is for gap notes, which are opened in order to be renumbered, and then copied as objects.
Handing the rows to the new engine would save up to 1.1 µs. Nothing short of handles that outlast a compaction would bring it to 50 ms, so that [stays open](bugs/compaction-stops-all-shards.md).

## What failed, and wrong guesses

- I expected a codec that works on both halves of a word at once to take 60 ns a row. It takes 100 to 160. Its loops are too short for the compiler to make vectors of.
- The simulations passed at once, and proved nothing: none of them called the audit. They now compare whole snapshots every seventh tick.
- Sorting the notes of stowed pasts under rules 5 too seemed harmless. But a past that comes back has its notes in another hash order, and `UpgradeTest` found four bytes changed.
- Under rules 5, even skipping a look at a past changes which are stowed, and so a checkpoint's bytes. All shortcuts therefore wait for rules 6.
