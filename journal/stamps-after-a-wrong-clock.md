# Stamps after a wrong clock

Subject: History and backups. Status: current.

A shard's stamps never go back, since they name its segments and its readers' places. After all clocks had been ahead, each entry got the last stamp plus 1 µs until the time caught up.
About fifty places read a stamp as the time. So for ten hours after a boot in local time, or for years after one with a wrong date, the shard's time stood still in the future.

| Who read a stamp as a time | The harm |
|---|---|
| The arrival of saved and imported rows | `received_at` was ahead, and reviews timed rows by it |
| Erasures | Earlier rows passed for later ones, and stayed |
| Recomputations | They waited for the stamp to pass their start |
| Archiving, retention, the cutting and packing of segments | Nothing grew old |
| A feed or sink from a time; a reader from the start | Earlier alerts came too; it could get a 410 for what was dropped before it began |
| Waits, hindrances, guesses, doubted clocks, latecomers | No time passed for them |
| A sink's lag, an owner's outage, the tie-break of its clock | They were 0, or sided with a clock that was still wrong |

## Options

| Option | Why not |
|---|---|
| Stamps ignore a leap for its first minute | It misdates a minute after every real outage, and does nothing for a clock that is wrong for two |
| Stamps run on at full pace, with their lead noted | The lead never ends, so a reader that was overlooked stays wrong for good, and a large feed's rounds never close |
| A table of stamps and times | It grows by a row a second for as long as the lead lasts |
| **Stamps rise at a hundredth of the pace** | Chosen. One note of three numbers gives each stamp's time to 0.1 ms, and the lead ends after 1.01 times its length |

None of the first three was built. `StampClock` is the one conversion. With no set-back it is the identity, and nothing that is stored changes.

## Which clock was wrong

A clock that is put right looks like one that has just gone wrong backwards. Both are followed, as the engine does. All earlier entries then count as logged by the moment of the set-back, so times still rise with stamps.

- A leap that makes up for three quarters of a set-back undoes it, and history has its old dates again. An idle shard logs an entry every 5 s during a lead, so that a pause is not taken for that.
- Retention ages by a set-back only while `SureTime` believes the clocks. Otherwise a boot in 1970, and a second in 1980, would expire everything.
- An erasure tells earlier rows from later ones by their segment, since both it and a set-back cut the history. The first plan compared the rows' times, and would have hidden the live positions of every erased device while the clocks were behind.
- An order that is dated after a later set-back is dated back to it, in the shards and then in the control table.

## What is left

- What came while the clocks were wrong keeps its wrong `received_at`.
- An erasure that was ordered ahead counts as given when its shard first logged by the right time. So it also drops the positions that its device took between the two, if they come later.
- While the clocks are wrongly behind, a late copy of an erased position is saved if it is timed between the moment to which they were set back and two hours past their present. It is hidden again once they are right, but stays in the files. After an order by a clock that was ahead, a live position is the same input, and must be kept.
- [An erasure that is ordered while the clocks are behind](bugs/erasure-by-a-slow-clock.md) keeps its early date.
- A real outage of three quarters of the lead, during the lead, passes for an undoing. An erasure that was ordered by the wrong clock then reaches to the end of the outage.
- Searches that need only a lower bound still take a time for a stamp. During a lead they read from the set-back on, which is more than they need.
- The choice among followers goes by differences of stamps, and sees a hundredth of a lag during a lead. That costs only time.
