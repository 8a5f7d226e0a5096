# The newest positions lie in bins of words, whose memory is used again

Subject: The data path's speed. Status: current.

## The problem

At scale 1 the history took 500 ns a position on three nodes, and merging its files 200 more. The head held rows as they were sent. The owner hashed each again to find one device's,
sorted their addresses, and then fetched and parsed each once more to code it. A head lives for 48 s, so its 35 bytes a row on two replicas and 44 more on the owner became old garbage, which only a marking of the whole heap frees.

## The head

[HeadCost](experiments/HeadCost.java) gives one shard 3.4M rows of `day`. Each design ran at the same moment as the one before it, on a machine whose other cores were busy. The figures are the least of nine passes, in ns of the thread's CPU a row.
All three write the same segment, byte for byte.

| Design | Append, on owner and standby | Index | Code | Sum | Garbage, B | One device's track, µs |
|---|---|---|---|---|---|---|
| Rows as sent, and a sort of addresses | 3 to 5 | 13 | 155 | 175 | 114 | 8 |
| [A table of devices, each with a chain of its rows](experiments/head-as-chains.patch) | 33 to 38 | None | 117 to 135 | 200 | 10 | 4 |
| **512 bins by rank, of five words a row** | 22 | None | 99 | 143 | 10 | 34 |

I built the chains first. They need no sort, hold each key once, and give one device's rows directly. But they take three dependent cache misses a row, and here a miss costs 10 to 25 ns even when many overlap. The bins take none.
A bin is 260 kB, so a table of its 650 devices parts it inside the cache, and only devices are sorted.

The gain in CPU is a fifth, where I had hoped for over a half. The skeleton takes 130 ns on a slower machine because it has device numbers and packs fields at fixed widths, in a third more bytes.

| Tried | Result |
|---|---|
| Reading each bin's next line ahead of the stores | No gain |
| Eight bins, to find the floor | 18.5 ns, so appending is bound by its instructions and not by memory |
| Working out a run's codes first and writing them in one loop, with a short cut for constant columns | Coding fell by 4 to 10%. Kept |

Of the 99 ns, columns take 36, reading rows 22, parting bins 15 and handing tracks to operators' blocks 16.

**A standby keeps the same head.** It could keep the packed entries, and deal them when it is elected. That would save 20 ns and 25 bytes a row, and cost the first read after a failover about 160 ms for each shard.
It would also be a second form of the head, fed from before erasure has sifted the rows. It was built [later](history-and-captures-again.md).

**A look-up now reads a whole bin.** Ranks are public, so one operator can fill a bin, and slow the look-ups of one device in 512 to about 20 ms each. The chains of before were salted against that.

## Its memory

`WordPool` keeps the large blocks of spent heads, up to a sixteenth of the heap and by soft references. The pool and the live heads together are never more than the heads once were.
A reader may be in a head for long, so `SpentHeads` recycles one only after every lease that is older than its end. A cleaner would have been simpler, but it runs only after the marking that the pool is there to spare.

## The rest of the history

| Cost at scale 1, ns | Cause | Now |
|---|---|---|
| 98, hindrances | Each entry copied a map of all 3,000 operators, wrote them all into a note, and had the head compare two such maps | An entry touches only the operators that it or the last one names. The note is written when the state is captured, with the same bytes |
| 45, alerts' head | Each group went through three maps and two lists, all cold | It is only copied, which takes 1.1 ns a position in place of 7.7 in [PastCost](experiments/PastCost.java). Readers mark records when they first need to |
| 200, merging | Cold files were read into fresh pages of the cache, and written into others | Packs, fetched files and scrubs pass the cache by. With warm files, as in `PastCost`, that takes 9 ns in place of 6 |

Leaving large segments unmerged would have cost nothing at all. But it triples the files, and every checkpoint lists and looks at each.

## At scale 1

One profile of three nodes from before these changes, and one of 17d50a04, in ns a position. The first did not keep up with its load, and the whole data path changed between them, so no row is the gain of one change.

| Part | Before | After | Budget |
|---|---|---|---|
| History | 498 | 376 | 200 |
| Feed and virtual threads | 203 | 111 | 100, with chores |
| Chores | 155 | 177 | |
| Reviews and look-ups | 252 | 153 | 100 |

None meets its budget. The history's largest leaf is now `HindranceLog.of`, at 31 ns. Of the chores, 45 ns are in `Chore.repeat` itself and 22 in `Operators.find`.
