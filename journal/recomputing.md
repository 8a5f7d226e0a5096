# Recomputing a period, and importing history

Subject: Visits and recomputing. Status: current.

## The problem

A back-dated correction of a dock gave 200 and no new visit. `replay` found the missing stays, but nothing took them back in. History could be sent only before going live, and one month of it fired 547 webhooks.

[Reviews](correcting-visits.md) already judge a stretch again and log the differences. `SavedTrack`, `Rerun`, `Splice`, `Findings` and `Verdict` serve here too, and the feed of changes needed nothing. Five things did not carry over.
Of each table only the bold row was built. The figures for the others are arithmetic.

## Reading a month

Segments are in order of arrival, and within one by device. A full shard cuts one every 30 s, with six rows of each device.

| Option | Verdict |
|---|---|
| A review for each device | It reads a block of 8 KiB for 60 bytes, in each of 83,000 segments |
| A range of slots at a time, as much as fits in memory | 2M rows are four devices' months, so it is hardly better |
| One engine for the shard, fed segment by segment | The fastest, but it sorts nothing. Imported history comes in any order, and a backlog days late |
| **One pass that deals the coded tracks into a pile for each slot, and then a run for each device** | Each segment is read once, in order. It costs scratch space as large as what was read, in a file with no name |

A stay can begin long before the period. Reading one such device's past by itself is the first option again, so those devices share a second pass of 30 days, and a third of everything.

## Which zones

My first plan, which the entry on reviews also suggests, was to give every position the newest catalog version. That is wrong: a zone that was deleted yesterday with no date would lose all its visits, and one drawn yesterday would gain a month's.

| Option | Verdict |
|---|---|
| A private catalog in which every revision is dated | A copy of up to 20M zones on each node. A recording, which met the zones of its arrival, would meet none |
| **The newest version, with a limit on undated revisions that rises as it did live** | A view has both numbers already. Six places in the engine set the second, and only one is on the hot path, once for a batch |

## Keeping the result until it is applied

| Option | Verdict |
|---|---|
| Verdicts in the shard's notes | They are on every replica's heap and in every checkpoint, and a year's import has millions. They also go stale while somebody reads them |
| A third kind of segment | Splits, backups, retention and erasure would all have to learn of it |
| **Only the order is replicated. Owners keep the true visits as scratch** | The order fixes a catalog version and a time of arrival, so any owner finds the same. A failover, split or compaction costs that shard's work so far |

## Applying it once

I meant to log plain verdicts. But their compare-and-swap is on a dossier's stamp, which is 0 before and after for a device that has none. A verdict would apply twice, or over an exit that came meanwhile.
Giving each device a dossier first would set off a review at its next alert. So the owner logs a claim on 64 devices, any alert or verdict ends the claim on its device, and a verdict holds only under its claim (`Claims`).
The owner compares afresh until nothing differs. So it records no progress, and a new owner goes on where the old one died.

## Late positions

A review knows neither the back-dated revision nor the imported rows, and would put the wrong visits back. Each shard therefore notes the jobs that it has applied (`Recomputed`).

| Option | Verdict |
|---|---|
| Reviews keep out of applied periods | Built first. Late positions then correct nothing there, which breaks promise 8 |
| Every review foresees the applied version | It also changes the zones and days that the order left out |
| A small job for the one device, and then a review of the rest | Two verdicts can undo each other at a stay that crosses the period's end. Nor can a job lower `unobserved_s` of a stay that it sees only in part |
| **The review judges its window a second time as the job did, and splices that into its own truth** (`RecomputedStretches`) | One verdict, and the review's widening and waiting serve unchanged. It costs one more run for each job that overlaps the window |

A preview may be a week old when it is applied, and the first build then undid that week's corrections.

| Option | Verdict |
|---|---|
| Skip the devices that were corrected since | It misses a late position that matters only by the new shape, since no review changed anything for that |
| Search the later segments for late rows, and judge those devices again | The least work, but the search reads up to a week of segments, and two sets of results have to be merged |
| **Note the job, and then judge all of it again with the late positions** | Applying costs a second judging. From the note on reviews are right by themselves, so only a device that gets late positions during that judging needs another round |

An old job takes the published visits as true wherever a newer one has been applied. Refusing it would be simpler, but one device's newer job would then void a fleet's month.
A note goes when a newer job covers it, or its operator is erased. Otherwise it stays, at about 100 bytes and the ids that it names.

## Erasure and backups

The gathering reads segments below the readers' filter, so it applies that filter itself, and the owner sifts imported rows before it logs them. An erasure ends the shard's claim and restarts its work for that operator.
What is left of an erased visit on either side of the hole looks like a visit, so `ErasedStretches` serves here too. A device that started afresh is unknown to the engine, and ending its last stay as `retired` would have closed that stay just before the hole.

A backup reads the tables last, so a job can be `applied` there and not in a shard's copy. It is saved as being applied, and each restored shard knows from its note whether anything is left to do.

## Imported rows

They lie in the position archive, marked by a high bit of their catalog version, since all four values of a row's event are taken. They reach the log as a command and not through the queues of positions, where they would count as our delay and lengthen live waits.

## Measured

`experiments/RecomputeCost.java` recomputes six hours of 800 devices of `day`, which is 3.4M positions with a segment each minute, one operator after another. Three runs took 3.4 to 3.7 µs of one thread for a position, on a shared machine.
So 1M a second needs about 3.6 cores in all. One thread on each of three nodes, which I built first, would reach 0.84M, so shards now take their steps side by side, on up to half the cores.

| Part | Share of samples |
|---|---|
| The engine, at a tick for each position | 47% |
| Decoding, which is done three times, and making rows | 24% |
| Sorting, and looking for clock faults | 10% |
| Reading published visits, device by device, and comparing | 9% |

With unchanged zones that run should find nothing. It added and removed no visit, but changed 162. The 52 that I looked at were open stays, whose `unobserved_s` rose.
All 40 that I compared now equal `replay --visits` of the rows in order of time. So it is the live record that has too little, after the reviews of a long stay's stragglers.

## On three nodes

The aim was 1M positions a second with a live p99 under 1 s. **The latency holds, and the rate beside live load is missed.**
`experiments/recompute-rate.sh` imports six hours of 2,000 devices, of which 8.6M positions are judged, for 118,400 visits. All three nodes and the clients shared four cores, on a busy machine where another test took up to one of those.
It ran once. The times are of the whole command, and the CPU is all that the nodes used meanwhile.

| What | Seconds | Positions a second | CPU seconds |
|---|---|---|---|
| Importing | 116 | 75,000 | 191 |
| The first recomputation, with cold code | 24.9 | 345,000 | 83 |
| Applying it | 17.9 | 480,000 | 56 |
| The next three, with no live load | 11.0 to 11.5 | 750,000 to 780,000 | 28 to 32 |
| Three beside 16,000 live positions a second | 14.7, 11.7 and 13.4 | 585,000 to 735,000 | 34 to 44 |
| Ten more once that load had ended | 7.7 to 12.1 | 710,000 to 1,120,000 | 21 to 34 |

In stretches of 10 s, the live alerts' p99 was 125 to 136 ms before the recomputations, and 160 to 180 ms during them. Every recomputation after the applying that I looked at found nothing to change.
At 2.4 to 4 µs a position, three nodes with cores of their own should pass 1M. That is arithmetic, and nobody has timed it, or timed it beside a full fleet.

My first try ran at 20,000 a second, half of it in the search for crossings. The fault was the script's: it merged two operators with the same device ids, so each track leapt between two cities.
An import is slow because `send --history` awaits each batch. Rows that are still in a shard's head are also coded anew for each recomputation, which was a quarter of one profile's samples.
