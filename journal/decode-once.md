# What a row costs outside the engine

Subject: The data path's speed. Status: current.

## Problem

A profile of `day` showed each row parsed six times, hashed by operator twice and ranked twice, before any of the engine's work.
`experiments/RowCost.java` times each step on one shard of scale 1: 333,000 devices and 3.4M rows, from `ShardEntries.java`.
Both versions ran side by side on a busy machine, twice. The figures are medians of seven passes, in ns of CPU a row.

| Step | Times | Before | After | By what |
|---|---|---|---|---|
| A bare parse, which the next four include | | 22, 27 | 17, 15 | Accuracy and speed are read without a branch. Devices differ in having them, so those branches were mispredicted |
| Check, and find the slot | 1 | 31, 36 | 27, 27 | That parse |
| Live or backlog | 1 | 22, 27 | About 1 | `FlowKey.Ages` rides on the check. The figure is the step less its parse |
| A gateway's operators | 1 | 43, 46 | 25, 26 | A name of up to eight bytes is its own number. Skipping a repeated operator cost more than it saved |
| Decode for the engine | 2 | 31, 36 | 25, 24 | That parse |
| Index the head, for reviews | 1 | 42, 60 | 16, 14 | One list of ranks, in place of one for each operator. Only a reader of a whole operator has it parted |
| Sort and code a segment | 1 | 220, 277 | 167, 159 | It takes those same ranks. A batch's time and hindrance are in one small record, where they cost a cache miss and a search of a skip list for each row. Rows are touched 96 ahead in sorted order, not 1,024 ahead |
| **Sum** | | **420, 518** | **286, 275** | |

Segments are the same byte for byte: the harness prints their checksum. The changes within the last step were not timed apart.

A cluster's profile then showed a cost that the harness lacked. Once operators have been held up one by one, each row searched its operator's skip list of hindrances.
With all 3,000 held up once a second, plain arrays take coding from 349 and 371 ns to 251 and 268. With none held up, it is 153 against 156.

## Roofline

A parse is a chain of dependent loads, about 50 cycles or 14 ns, so it is at its limit unless a row states its length. With one parse and two hashes on the owner,
one cache miss of 15 ns to gather the row, and ten columns of 4 ns to code, the whole would be about 90 ns.

## What was not worth it

| Option | Result |
|---|---|
| A short cut for constant columns in `ColumnCodec` | 193 and 174 ns, against 167 and 159 without. No gain |
| Carrying decoded columns from the socket to the engine | Not built. They are 60 bytes a row, and would cross two threads cold, to save two parses of 15 ns. Gathering the 30 bytes of cold rows into an entry already takes 18 ns |
| Coding history from decoded columns, by device number | Not built. Parsing is a twelfth of the coding, and sorting a fifteenth. The gather is bound by memory, and would double. Tracks must be in order of rank anyway, and a standby that does not judge has no device numbers |

We expected the sort to be the cost of history. It is the coding of columns (30%), the gather (20%) and handing each track to one of 3,000 operators' blocks (12%).
Our first comparison, of runs one after the other, showed 328 ns falling to 205. The old code then took 214 too. On a shared machine, only runs at the same moment compare.
