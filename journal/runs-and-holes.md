# Runs and holes: one model for order

Subject: Order and clocks. Status: current.

## The problem

Release 0.3.0 gave a position its epoch when it arrived, from a few rows. What it doubted lay in five buffers (gaps, strays, stale rows, the leap and late backlogs), each of which saw a part
of the evidence. A round of patches did not converge: each new story needed a rule of its own, and half of a device's 32 flags were about order. A visit could be logged twice under two ids.

`JourneyTest` was written first, to measure it. Its seeded trips cross eight counters, four clocks, an outage, three moments and three orders for the backlog, pages and repeats.
Each position lies in a zone of its own, so the enters show what was judged and in what order.

These are the wrong trips of 20,000 whose seeds were never used to mend the model (`-Dseed=1000001 -Dseeds=20000`).

| Trips | How many | 0.3.0 | Now |
|---|---|---|---|
| A sound clock, and at most one reboot | 8,729 | 33 | 0 |
| A wrong clock, and a sound counter | 1,275 | 40 | 1 |
| Two reboots, and a sound clock | 1,221 | 512 | 2 |
| A wrong clock, and a wrap or a reboot with `epoch` | 2,514 | 682 | 15 |
| A wrong clock, and one reboot | 1,262 | 489 | 44 |
| A wrong clock, and two reboots | 1,243 | 852 | 74 |
| A wrong clock, and a counter that goes by tens | 1,235 | 299 | 96 |
| A wrong clock, and no `seq` or a stuck one | 2,521 | 815 | 204 |
| All | 20,000 | 3,722 | 436 |
| Of which a position had no alert | | 2,446 | 288 |
| Of which the present went back | | 1,207 | 143 |
| Of which a position was judged twice | | 69 | 5 |

## The model

A run is a stretch in which counter and clock rise together, known by its two ends and by its lag behind our clock. A device is a list of judged runs. A position is a copy, goes on from the last run,
or is held and chained with others. Held runs are put where the sum of `Costs` is least: ahead, in a hole, or nowhere. Epochs are given only as a position is judged.

| Cost | For | Why that much |
|---|---|---|
| 2, 3 | A small gap, a large one | Common. A copy costs 2 as well, so what may be one must join up exactly to be believed |
| 5 | A restart | Rarer than any gap |
| 6 | A step of the clock | Rarer than a restart. 3 less if it comes to our time, and 3 more if it leaves it |
| 3 at most | The very next number, whatever its time | The contract says that it is judged. Numbers up to 3 do not count, as every count has them |
| 8 | What arrived before a live position was taken, or took longer than the time since | It is impossible, but for a backlog at its own pace |
| 6, 20 | A live run in the past | 6 if it keeps the rhythm of the hole. With 6 throughout, 2 trackers in 100 went deaf in a hole |

The numbers were set by argument, and changed where a kind of trip or a test failed.

## What we got wrong on the way

| First try | What happened | Now |
|---|---|---|
| Decide after each row | Half a shuffled batch looks like anything, and a run that has been judged cannot be taken back. With two reboots and a sound clock, 15 of 497 trips were wrong | While runs are in disorder and rows keep coming, only what plainly fits is acted on. The rest waits 0.5 s. That left 1 of 497 |
| Join runs by the test that makes holes | Counts of 1 to 6 and 1 to 11 were chained into one | A join needs the next number with no time for another count. That alone took two reboots from 46 wrong to 15 |
| Put a lone position between others wherever that is cheapest | One wild `seq` began an epoch | A short run may only be put between others cheaply. At the very end anything may wait |
| Let positions with no fix move others | They have no time, so they bridged any two runs for nothing | They are placed last |
| Measure a run's fit in a hole beside other held runs | Two wrong runs bore each other out | It is measured alone |
| Make one run of two when there are too many | A wild time made a run that covered the next day, and live positions were taken for copies | A wild time is forgotten when the next position undoes it |
| Believe any run that has kept its lag for three arrivals | In a shuffled backlog some do so by chance, and became the present | Not if it came among many others, and lies in a hole by both numbers and times |
| Work out costs afresh at each try | The hand-over's test went from 20 s to 5 minutes, on senders that garble everything | Each is worked out once, and many runs in disorder are not placed until they stop coming |

## What was kept

`Timeline` still gives each position a sane time once it has its place, and a twin still reads a late backlog. The design that we started from gave a count that is found late the next epoch, and moved the
live count on. We kept borrowing numbers from the count before instead: a possible glitch that waits under the old epoch could otherwise log an alert behind the late one. It costs the alerts of a second visit to one
zone within such a count, and the visits are corrected all the same.

A small gap is remembered for a minute and not for a day. At the 0.5% of losses in our workload, a day would be 86 holes for every device, or about 20 kB each. After that minute only the visits are corrected.

The time before a device was first heard costs nothing until a backlog comes. Thirteen bits of the row stand for the zones that it has left, so a late alert there is refused by chance once it has been in many.

## Not decided, or not done

We meant to show that each trip that is still wrong cannot be decided, and did not. [Those that are left](bugs/two-faults-in-one-outage.md) are an open bug.
We took a replay from midway with no `seq` for undecidable, and [it is not](looking-up-replays.md). One kind is known to be: a slow clock that is set right, against a sleep with a recording before it. We bill the shorter stay, and [say how much is in doubt](marks-of-doubt.md).

At first about 3 in 1,000 fresh seeds failed `DeafnessTest`, against 0.4 in 0.3.0. [One more rule](hearing-a-device.md) has made that good. With it, and with [places](what-places-say-of-order.md),
56 of 20,000 fresh journeys are wrong (`-Dseed=11000001`), where the table above has 436.

A position that is held costs more than it did. These are nanoseconds for each position in one loop over the engine, on a shared machine, so trust only the large differences.

| Positions | 0.3.0 | Now |
|---|---|---|
| In order | 153 | 151 |
| In order, after a reboot | 316, and 320 bytes | 126, and 6 bytes |
| In order, with no `seq` | 98 | 110 |
| With a few losses | 110 | 160 to 270 |
| A counter that goes by tens | 393 | 715 |
| A backlog, oldest first | 337 | 750 |
| A backlog, newest first | 603 | 986 |
| Sent again | 186 | 290 |
