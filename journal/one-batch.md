# One batch for the log, the engine and the history

Subject: The data path's speed. Status: current.

## Problem

In a profile of `day` at scale 1, a row cost 340 ns between the socket and the engine. It was checked (50), searched for its operator (63), copied into the entry (9), packed from its bytes (79),
unpacked into bytes again on the standby (69), and decoded on both replicas (68). The history then parsed and hashed it once more.

## Design

The owner decodes an entry's rows into a `PositionBatch` as it gathers them, packs from those columns, and keeps the batch until the entry is committed. A standby unpacks straight into columns, and writes out only the keys.
The few readers that need whole rows, such as an operator's queue, get them written on demand. The batch carries both hashes of each key, so the slices and the history compute none. The packed format is unchanged.

Batches come from one pool for the node, so it keeps as many as are in use at once. With assertions on, a batch is ruined as it is given back.

[EntryCost](experiments/EntryCost.java) on one shard of scale 1, both builds at once, as medians of 15 passes in ns a row:

| Step | Before | After |
|---|---|---|
| Checking a sender's row, unchanged | 22.5 | 23.0 |
| The owner: gathering, packing and decoding | 77 | 54 |
| The standby: unpacking and decoding | 63 | 49 |

The new figures each include 6 ns for the stable hash, which others used to pay. The owner also makes 30 bytes less garbage a row, and a frame that comes in one piece 34 less.

A batch that is decoded from a file computes the stable hash only when asked, or `replay` would have paid 6 ns a row for nothing.

## Garbage

These are bytes a position on three nodes, from allocation profiles of `day` at scales 0.1 and 0.15. The costs of frames and entries are scaled to the rows that they hold at scale 1.

| Source | Before | After |
|---|---|---|
| Frames, and the rows copied out of them | 65 | 35 |
| The owner's plain entry | 24 | None |
| The packed entry, on three replicas | 45 | 46 |
| Chunks of segments and checkpoints, on both sides | 103 | Under 5 |
| Objects for each frame and entry | About 25 | About 20 |
| **All from the socket to the log** | **About 260** | **About 105** |

The 35 remain because a batch's rows are an array of their own, from the protocol's message to the owner's queue. Lending them would change a dozen signatures, for an estimated 15 ns.
Ratis keeps the 46 in its cache for 8 to 16 s, so young collections copy them. Evicting sooner would be one more reach into its private fields, for an estimated 20 ns. Neither was built.

## What is left, and the limit

The profile of those three steps is flat: a parse takes 13 ns, two hashes 9, and each of nine columns 3 to 4 each way. All are bound by instructions, with no branch on a row's contents.
Columns of one width and a parser that finds all a row's varints at once might reach 85 in place of 126. That is 1% of a position, for a new format and a second parser, so neither was built.

## What was not built

| Option | Why not |
|---|---|
| Columns from the socket on, so that a row is parsed once and not twice | It saves 13 ns. But a queue would hold 120 bytes a row in place of 30, just when a node is overloaded, and relayed rows need their bytes anyway |
| Packing each sender's batch as it is read | The owner would have to unpack too, which costs what its second parse does. We estimate that blocks of 100 rows also pack a byte a row worse |
| Device numbers in the protocol and the log | See below |

## Device numbers do not pay

We packed the same entries with their ids blanked, and then their coordinates too. Of a row's 124 bits, the ids are 42, the coordinates 64 and the rest 18.
A number for one of 333,000 devices takes 19, so it would save 3 bytes a row, or 6 of the 90 or more that pass between racks.

It would save the engines' search for the device (66 ns in the profile), their secret hash (9) and the packing of ids (about 23). Against that, the owner must map each sender's number to its own and the history needs the key,
which we estimate at a cache miss each. That leaves about 50 ns, or 1% of a position. The price is that no entry could be read by itself: a keeper has no engine, yet rescues the rows of overruled entries, and splits renumber devices.

Long ids would gain more, and a fleet of UUIDs was not measured. If bytes come to matter more than CPU, [steps from each device's last row](packed-entries.md) save more than numbers do, and need the same table.

## Wrong guesses

We expected the batch to save 150 ns, by adding up the profile's figures. Those were inflated by a half on that busy machine, and most of packing is the packing itself and not the parse before it.
