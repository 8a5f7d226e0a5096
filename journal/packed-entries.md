# Packing the rows of a log entry

Subject: The data path's speed. Status: current.

## Problem

An estimated 96 bytes pass between nodes for each position, and across a cloud's zones they cost more than the cores. The target is 48. The log is 61 of them: a row of 30 bytes, to two followers.

## Options

One shard of `day` at scale 1, in entries of 6,700 rows (`experiments/ShardEntries.java`, `PackCost.java` and `OtherPackings.java`). Times are the best pass, in ns of CPU a row.

| | Bytes | Pack | Unpack | |
|---|---|---|---|---|
| As sent | 30.3 | | | |
| LZ4 | 24.1 | 57 | 8 | |
| Zstandard, level 1 | 19.1 | 88 | 30 | |
| **Columns within the entry** (chosen) | **15.5** | 48 | 44 | Ids and coordinates keep only the bits that vary, and numbers are steps of two widths |
| Differences from the device's last row, starting afresh every 50 s | 8.0 | 240 | 24 | An untuned sketch, which does not rebuild rows |

The last is half the size again. But no entry could then be read without all before it, which the rescue of overruled entries does on a keeper. Each shard would hold another
copy of every device's last position, for erasures and splits to reach. And shorter rounds take its gain away. It is the next step if bytes come to matter more than CPU.

Coordinates are 63 of the 124 bits left, as the simulated towns lie all over the globe. Naming one of a shard's devices needs 18 bits, and the other fields about 12. So
without a model of where devices are, an entry by itself cannot go below about 12 bytes.

`rough` goes from 29.3 to 16.5 bytes. Ids of uneven length that end alike pack worse, since their endings do not line up: with four such letters, 34.3 becomes 18.5.
Gateways that mix operators with long, unlike names will gain less too. That was not measured.

## What it costs

`ByteCost.java` replicates entries of both sizes by turns, with TLS and fsync. The medians of 13 turns each were 475 and 427 ns a row, and the lower quartiles 453 and 376. The machine was very busy.
So the bytes save 50 to 80 ns, and packing costs 48, or 92 while a standby applies the entries. **For CPU it is about even.** We had expected the bytes to save 120 ns.
A comparison inside one warm cluster was tried, and gave no figure, as the machine starved it.

| Change | Its own gain |
|---|---|
| The owner remembers its plain entries until they are committed | 44 ns, all of its unpacking. A standby's digest then checks the codec too |
| Bits are written in a loop of their own, with the writer's state in registers | Packing from 60 to 48 ns |
| Varints are rebuilt in a loop of their own | Unpacking from 46 to 44 ns, which is within the noise |

With `-XX:-UseBMI2Instructions`, as a stand-in for a processor that cannot compress bits, packing took 54 ns against 50, and unpacking 46 against 45. No ARM machine was tried.

## The target is missed

Three nodes ran `day` at scale 0.05 and 67,000 positions a second, with resting standbys and the longer ids. Over 120 s, Raft's messages came to 86 bytes a position. By the packed size, 36 of those
are the log, which would have been 67. The other 49 or so are checkpoints. History grew by 12.5 bytes on each replica, so copying segments adds 25. That is about 110 in all, in place of 141.
At scale 1 we estimate 66 in place of 96. The rest must come from checkpoints and segments. A standby that coded its own segments would save 10 bytes for 160 ns.

## What had to follow

- `Entry.readFrom` unpacks, so no reader of a log can forget to. Rows come back byte for byte, as an entry counts its backlog in bytes. An entry with a padded varint is logged plain.
- Checkpoints and the owner's pacing still count plain bytes. Otherwise replays would have grown longer.
- The erasure test searched files for device keys, and would have passed without seeing the log. It now unpacks each entry.
