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
| **Stamps rise at a hundredth of the pace** | Chosen. One note of two numbers gives each stamp's time to 0.1 ms, and the lead ends after 1.01 times its length |

None of the first three was built. `StampClock` is the one conversion. With no set-back it is the identity, and nothing that is stored changes.

## Which clock was wrong

A clock that is put right looks like one that has just gone wrong backwards, and a leap forwards looks like an outage.

| Option | Outcome |
|---|---|
| A list of set-backs, of which a large leap undoes the last, and orders dated back to them | Built first. Each wrong guess lasted: [two stale boots deleted all history](bugs/two-stale-boots-delete-all-history.md), and [a slow clock undid an erasure](bugs/slow-clock-undoes-an-erasure.md) |
| Retention by the stamps alone | Safe, but nothing expires for as long as the lead lasts |
| **Only the latest step, forgotten when the time catches up** | Chosen. It never guesses |

- During a lead, a step back of over 5 s or a gap of over 15 s replaces the note. All earlier entries then count as logged by that moment. An idle shard logs an entry every 5 s, so that it has no gaps.
- An entry so grows older than its stamp says only by time that has passed in one unbroken run of the clocks. That is real time, whether they are right or wrong, save for steps within those two bounds.
- An order keeps its date for good. An erasure tells earlier rows from later ones by their segment, since both it and a step cut the history. The first plan compared the rows' times, and would have hidden the live positions of every erased device while the clocks were behind.
- The date from which a period is whole goes by the stamps of what was dropped, which are never too early because of a set-back.

## What is left

- What came while the clocks were wrong keeps its wrong `received_at`.
- An erasure keeps its date if it is ordered while the clocks are [behind](bugs/erasure-by-a-slow-clock.md) or [ahead](bugs/erasure-by-a-fast-clock.md), and so does [an applied recomputation](bugs/recomputation-by-a-fast-clock.md).
- [A stop during a lead starts the ages again](bugs/stops-while-stamps-are-ahead.md), and fails a running recomputation by name.
- Once a lead has ended, its entries read as their stamps, so a feed from a time within it also gives earlier alerts.
- While the clocks are behind, a feed from a time between the step and their present leaves out what came before the step.
- Rows keep the logged time of a clock that was ahead. Once the time has passed it, a review no longer counts such imported rows as used by a recomputation from before then. A recomputation that judges again just after a lead has ended can leave such rows out. Neither has a test.
- Searches that need only a lower bound still take a time for a stamp. During a lead they read from the set-back on, which is more than they need.
- The choice among followers goes by differences of stamps, and sees a hundredth of a lag during a lead. That costs only time.
