# The position archive: one bit stream per device, coded when a segment is written

Subject: History and backups. Status: current.

## Problem

The target is 8 bytes a position and replica, and a row as it is logged takes 29. All three replicas do the work, so each nanosecond counts three
times against the main number. A device's track must come back without reading other operators' history.

What makes rows small is the same device's previous row, and that lies some 330,000 rows back in a shard of `day`.

## Layouts tried

`experiments/ArchiveLayouts.java`, on one shard's worth of `day` (`simulate day --scale 0.083 --seed 4242 --duration 2m`: 332,000 devices,
8.0M rows) and on the Warsaw buses. Times are CPU of one thread, files included for tracks. The machine was shared, at a load of 15 to 65 on 32 cores,
and one program's times varied by half, so only their ratios mean much.

| Layout | `day` bytes | `day` ns | Warsaw bytes | Track by device |
|---|---|---|---|---|
| Rows as logged, zstd level 1 in 1 MiB blocks | 18.3 | 140 to 210 | 10.7 | Reads everything |
| Rows kept raw, then sorted by device, varint differences in columns, zstd | 4.5 | 780 to 870 | 4.8 | One block |
| Tracks, first form (commit 2ca93c4) | 5.35 | 290 to 480 | 4.6 | One block |
| Tracks, coded on arrival (commit c8bf9ec) | 5.43 | 230 to 350 | 4.8 | One block |

Compressing rows as they come is the cheapest and misses the target by more than twice. Sorting afterwards is the smallest, though it leaves out the time
of arrival, which tracks keep. It costs nearly three times the CPU, and has to hold two minutes of raw rows: 2.8 GB a node at full scale, against
about 1.1 GB of tracks and their state, by arithmetic.

So at first each device had a record of about 100 bytes in the head, and each row was coded onto that device's chain of bits as it arrived. Writing a segment only
copied the chains out in order.

## What I got wrong

I planned for 60 to 70 ns a position, reasoning that two overlapped cache misses would be most of it. The first form took five times that here. Its profile had
a quarter in coding six fields one at a time, each with its own branch and store, 12% in reading and writing state through byte-array views, and
10% in the misses.

The second form builds a whole row in one word with no branch, keeps state in `long[]`, compares keys by words and gathers chains in memory order. Run
side by side with the first, it took 15 to 20% less time for 1.5% more bytes. I had expected half.

Cache misses are not the floor either: the Warsaw buses, whose state fits in cache, still take 150 to 185 ns, and huge pages gained about a tenth. The profile is
now flat: coding is a quarter, and parsing with hashing, the table, the chain and writing the segment take a tenth to a fifth each. **The budget is missed.** Two things
are left to try, both outside this module: take the parsed row and the device's index from the engine, which has already paid for them, or code only on the owner and ship its segments.

## Sorting afterwards, after all

[Resting followers](who-evaluates.md) changed the terms. The archive is then paid once, but its cost on the shard's own thread is also paid in every failover, and
a round leaves a track only 8 to 10 rows. With tracks that short, making and finding each device's record is most of the work, a predictor has no time to learn, and
raw rows take no more memory than the records did.

Now the shard's thread only deals rows into 512 bins by hash. The segment's writer sorts one bin at a time, in cache, and codes each track by columns. It sees the whole
track first, so it picks each column's predictor, unit and code length where the old coder had to learn them. Both forms side by side, on the same `day` file, at a load of 50 to 95:

| Form | Rows a track | Bytes | Shard's thread, ns | Writer, ns |
|---|---|---|---|---|
| Coded on arrival | 12 | 6.40 | 166 to 258 | 46 to 103 |
| The same, by its 30 bytes a track | 8 | 7.6 | | |
| Sorted afterwards | 8 on average | 7.10 | 79 to 137 | 148 to 216 |

Both figures for the shard's thread include about 25 ns of parsing, which the engine now shares. I expected 110 ns in all, and was wrong by two again: the total
is about the same as before. Each row is parsed a second time (a sixth), and the bins' chunks must be zeroed and copied by the collector (a seventh). With 128 bins, a bin
outgrew the second-level cache and the sort's misses took 13%. What was gained is a third of the time on the thread that a failover waits for, at shorter tracks and in less code.

The bins mix operators, since a bin for each would cost a cache miss a row. A reader that wants one operator's newest positions builds an index of each bin on first use.

## Cuts and checkpoints

A track's key and first two rows take about 30 bytes, so bytes a position depend on rows a track: 5.4 at 24, 6.4 at 12 and 7.1 at 8. Cutting a segment at every checkpoint would give a
small fleet thousands of files of one or two rows a track, and would need compaction, whose output must again be equal on all replicas.

Instead a head is cut by its own counts, which every replica shares without a log entry. A checkpoint writes the open head as a segment that a later one supersedes, and a restart
codes it back into memory. The cost is rewriting the head at each checkpoint, so shards prefer to checkpoint just after a cut. A test restarts one replica at checkpoint after checkpoint and finds its
files equal, byte for byte, to those of a replica that never stopped.

Shards fill at the same rate, so all twelve would write 45 MB at the same moment. Each shard's first head is scaled by 0.5 to 1.5 according to its slots, and the phases then stay apart. That came from
reading the code, not from a measured stall.
