# A standby keeps its rows packed, and a capture works on blocks

Subject: The data path's speed. Status: current.

## The problem

At scale 1 the history took 376 ns a position and checkpoints 281, against budgets of 200 and 150. Dealing a row into its bin took 67 ns on each of two replicas, where [a harness](head-in-bins.md) with warm caches had shown 22.

The figures below are from [Duel](experiments/Duel.java), which runs two builds in turn in one process. On this shared machine, separate runs of one build differed by a third. Every pair wrote the same bytes.

## A standby's head

A standby's head is nearly always replaced by the owner's segment, unread. So it now copies each entry's packed rows, and deals them only when someone reads or writes the head.

| [RoundCost](experiments/RoundCost.java), a row | Before | After |
|---|---|---|
| Appending on a standby | 39 ns | 2 ns |
| Its memory | 40 bytes | What the log has, about a third |

I had turned this down for being a second form of the head. It is only a queue in front of the bins, and a batch that an erasure has sifted has no packed form, so it is kept as it is.
The price is about 70 ns a row for the first reader of positions after a failover or a restart: up to 0.45 s for a full round, on that reader's thread. Entries, alerts and the feed do not wait for it, but a look-up may.

## Hindrances

While a wide gateway is held up, thousands of operators change at every entry, and coding searched an operator's changes for each row. The profile blamed the map of operators, which is asked only once for each.
An index by batch took coding from 288 ns a row to 207 in that case, and costs nothing in a calm one.

## Captures

`RowCodec` now works on 26 rows at a time, in flat loops that the compiler makes vectors of. `Part.writeAll` is spelled out, since a `switch` with `case null` is a call through a method handle. An audit writes the operators once, where it wrote them twice.
Together they take an audit from 219 ns a device to 172, in [CaptureCost](experiments/CaptureCost.java). Three loops in place of six then took 0.965 of that. Reading ahead only the parts that a row's flags show gained nothing that I could measure. I had expected half in all. Of the rest, reading the rows from memory takes 25, packing them 80, and the parts 70.

The writer of alert segments no longer hashes ids for filters that hold none, and reads a chunk's records ahead. It takes 0.85 of the time.

## What lost

| Tried | Result |
|---|---|
| [Reading each row's place in its bin ahead](experiments/touch-bins-ahead.patch) | Appending took 1.25 times as long |
| The same with 1,024 bins, for rounds of twice the length | Appending took 1.56 times as long, and coding 0.97. With 2,048 bins and no reading ahead, appending took 1.51 |
| Reading the next track's rows ahead of coding, in the same patch | No change, so I took coding to be bound by its instructions. [At full size it was not](waits-for-memory-at-full-size.md) |
| [Testing a row's form against the last row's](experiments/codec-keeps-its-form.patch), to spare most of `startRow` | No change |

| Not built | Why |
|---|---|
| Packing rows by columns, at one width for each eight rows | 83 bytes a row against 84, and 12 of the 27 words are nearly always as predicted. By my count of instructions it would save a fifth of a capture, for a second format |
| Checking a fetched segment as it arrives, and not by reading it back | About 8 ns a position. The read also shows that the disk has it |
| Having a standby fetch alert segments | It saves 18 ns, and costs 1.7 bytes between racks |
| Longer rounds, for longer tracks and fewer audits | A replica with no save would replay more |

## Against the budgets

No profile of scale 1 has been taken since, so the last column is the first one times the ratios above, in ns a position on three nodes.

| Part | Profile of 17d50a04 | Budget | Estimate | What is left |
|---|---|---|---|---|
| History | 376 | 200 | 280 | Coding takes 170. Its columns are too short for vectors, and a cheaper code is a third larger |
| Checkpoints, saves and shipping | 281 | 150 | 245 | Five captures a round. Fewer would lengthen a restart |
| [Reviews](reviews-of-aged-devices.md) and look-ups | 153 | 100 | 80 | `Dossiers` looks at every alert |
| [Chores](chores-on-one-tick.md) and the feed | 288 | 100 | 150 | The feed's 60 is from scale 0.1. It fell with the number of entries, and its code is unchanged |
| **All** | **1,098** | **550** | **About 750** | |

The next gain in history needs a format. A row's time of arrival, version and hindrance all follow from its entry's number. A table of entries in each segment would replace three or four of its nine columns by one steady one, and save about a byte a row.
But every copy, purge and pack of a track would have to take the table along.
