# Rows are lined up before they are coded, and the engine's waits only move

Subject: The data path's speed. Status: current.

## Problem

A position took 3,770 ns, and twice 0.5.0 is 2,790. We looked in [a profile at scale 1](where-the-time-goes.md#by-line-and-by-allocation-d286aea4), line by line, for costs that could go whole, with no change to a decision, a format or a wait.
**Three were removed. They come to about 90 ns, or 2.5%, so the goal is still missed.** One of them was a leak that killed nodes.

Each figure below is from two builds that took turns in one process on a busy machine, with the data of one shard in six: 670,000 devices, and rounds of 6.4M rows. Every pair gave the same bytes, or the same alerts and digest.

## What was kept

| Change | Its own gain |
|---|---|
| [Direct reads go into memory of our own](bugs/direct-reads-leak-memory.md) | The profile had 37 ns in the page faults that it ends. Its CPU was not measured again |
| A bin's rows are listed track by track, and read 128 ahead of coding | Coding a row took 331 ns and takes 274. The median of nine ratios is 0.82 |
| Operators that were held up alike share one list of changes | 279 ns became 246, with 3,000 operators of 20 kinds held up for 100 entries of a round. After a single change the ratio was 0.99, and with none 1.00 |

The last two are from [RoundCost](experiments/RoundCost.java) with `-Dshards=6`, and each was measured without the other. The third is worth nothing in a calm round, and is not in the 90 ns.

A device's rows were a chain through their bin, so each row waited for its link and then for its words: about 100 ns of the 340. A bin was meant to stay in a core's cache, but six shards and longer rounds have made it 500 kB, and that cache evidently does not hold it.
A counting sort of the addresses has no chain, so a short loop can have many reads in flight.

## What lost

The engine's figures are ns a position on one replica, in [ColdDuel](experiments/ordinary-position/ColdDuel.java). Two copies of one build differed there by up to 0.8% in all, and the second pass differed by up to 5% between builds that had not changed it.

| Idea | Result |
|---|---|
| [Reading a group's rows of the batch ahead, and operators' clocks in a loop of their own](experiments/ordinary-position/batch-read-ahead.patch) | 0.999. Filling the lanes and `previousMillis` gained 13 ns, and finding the devices lost 12 |
| Reading only the batch's hashes and offsets ahead, on top of the next row's patch | 1.001. `previousMillis` gained 6 ns, and finding lost 2. With the rows' fields too it was 1.023 |
| [A batch's row in four words, with the three rare fields apart](experiments/ordinary-position/rare-fields-apart.patch) | Dealing gained 10 ns and filling the lanes 7, but the whole engine gave 1.016 and 0.986. All passes of [BatchCost](experiments/BatchCost.java) gave 0.98, or 1.005 if rows have an `epoch`. A first version gave 0.97 and 1.11. That is half a percent of a position at best, for two kinds of field |
| Aligning the vectors' frame | [The kernel](experiments/ordinary-position/Align.java) takes 25 ns on a frame that starts at a multiple of 32 bytes, and 28 to 35 on most others. The collector moves arrays, so the frame would have to lie outside the heap. Not built |
| A whole cluster at scale 0.2 on three cores, to profile it | It starved and broke a promise, and the compiler had a fifth of its CPU. The run was discarded |

## Wrong guesses

- That reading ahead of coding gains nothing, as [an earlier try](history-and-captures-again.md#what-lost) had shown. That had bins of half the size, and read along the same chain.
- That the 76 ns which the profile put on one look-up in a map were waits for operators' lists. The compiler had given that line the samples of the whole loop. Sharing the lists was built first, on that guess, and helps only in a round with many hindrances.
- That garbage was worth chasing. The collector takes 63 ns in all, so going from 237 bytes a position to 150 could save about 25.
- That a standby does much that only an owner needs. It already codes no history and answers nobody. What it has left is the judging, which is what makes a takeover quick.
