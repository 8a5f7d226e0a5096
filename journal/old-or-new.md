# Old or new: counters and clocks that go wrong

Subject: Order and clocks. Status: superseded by [runs-and-holes](runs-and-holes.md).

## The problem

Release 0.1.0 knew a replay by one test: its `seq` and time are behind. A counter stuck at 0 and a clock corrected from local time to UTC pass that
test for ever, or for hours, so the device went deaf. On the `rough` workload, 0.1.0 had 3,025 wrong visits in 10,000, all its quirks together.

The two promises pull apart: no device goes deaf, and a replay stays harmless. Only the positions themselves could settle it, and four million devices cannot keep theirs.

## Options

| Option | Verdict |
|---|---|
| A Bloom filter for each device | It fills in minutes, and then calls everything a replay. A step back of an hour at 5 s needs 720 positions remembered |
| Trust our clock: a position that shows our time is live | A trip made up from the present on shows our time when it is retried. So does a device that is an hour ahead and resends an hour |
| Hold what seems old until it either repeats the last position or passes it | Exact for whole replays, but it holds every retry of a storm, and is not "within five" |
| A stuck counter as one epoch a position | Simplest, and keeps the sender's `seq`. But a backlog could not be ordered, so a stuck counter that sends live first would lose its visits |
| **Evidence, then hashes** | Chosen. Five positions that no replay would give begin an epoch. Only a device that has gone back or stuck pays for hashes of its last 256 positions |

Whatever went wrong, the remedy is the same: a new epoch from the first of the run. So ordering knows nothing of any of it. Every device pays one word:
its first position's time and a few bits of its place, by which a whole replay is known at any pace, and its habits.

The word is never touched by an ordinary position. The first four options were ruled out by argument. The second was then half built by mistake, and is in the list below.

## What the property test found

`DeafnessTest` puts each position in a zone of its own, so the enters show exactly which were judged. The hand-written stories and the three cases passed before it was written.
It then failed on about a third of its seeds.

| Fault | Cure |
|---|---|
| A replay was followed by its `seq`, and lost at the first restart in it | One that begins at a known start may go anywhere, until it repeats the newest position |
| Retries near a step back could not be told from the new clock | The hashes |
| A restart, then a clock set back: positions were dated into the old epoch for ever. 0.1.0 has this too | One that goes on with the count may be new |
| Three retried positions with doubted times made a restart. So does 0.1.0 | Doubted times count as seen |
| Replays fell into an outage that a jump had left, and came back as late visits | A late position's time must lie in its outage |
| Ten bits of place matched a start by chance, and a frozen clock then followed that "replay" for ever | Starts keep 32 bits |
| A frozen clock made the usual interval 1 ms | Steps of no time are not intervals |
| A device an hour ahead resent an hour, and passed through our present | Times that were seen before must still be on time at the next arrival |

That left 11 of the first 5,000 seeds failing, and 38 of the next 15,000. Their traces fell into these kinds:

| Fault | Cure |
|---|---|
| Copies made a late backlog seem five long, so it was read before its positions proved to be a relapse | A short backlog keeps no copies |
| One position that fitted an outage made all that followed it a replay | Backlog says nothing beyond its outage |
| A retry across a small step back supplied the fifth position of the evidence | A batch that goes back over its own times shows no pace |
| Such a retry ran on past the new clock, and was taken for its next positions | One old position in the burst is enough, where it took three. The last position before the step is hashed |
| A retry with lower numbers and later times than the new clock was a restart | It must be due. Refusing all such positions was simpler, and made three seeds of 20,000 deaf |
| Old positions of a stuck counter "counted afresh" | Not at the times of a former run that had several counts |
| A coarse clock's step seemed to be from the former run. Two positions were dropped, and a retry brought them back out of order | The position that goes on from them has them judged first |
| Two strays were dropped by a step back, and a replay of them was new | The former run covers their times |
| A replay from a stuck clock fell into the outage that ended its epoch | A later epoch's backlog must be later than the outage's start |
| A replay at its own pace reached the stuck time, and was taken as a tie | Its first tie is still the replay |

Seeds 1 to 40,000 guided this. Of 20,000 fresh ones (from 100,001), seven then failed, as they did before, and two of those led to one more cure. These are known to fail. None has been shown to be undecidable:

| Seeds | What happens |
|---|---|
| 37633, 117078 | A clock goes back by under a minute, which is taken as the last time. Then the counter counts down, and fits the past until the clock has caught up |
| 113564 | The counter sticks just as the clock goes back by four intervals. Five are lost, where four are allowed |
| 108368 | No `seq`, and a second step back, of 20 s, soon after a step on. Deaf for the 14 positions left |
| 35880, 113943 | A random counter rises twice or more by chance after a step back, and is followed. Positions are swapped, or five are lost |
| 111420 | A replay follows a last position that leapt by 8 h, on an ignored counter. Six are judged twice |
| 300090, 302339, 304214 | Not read. They are the three of a last 6,000 fresh seeds |

The test leaves out what cannot be decided: a counter that goes about at random together with a wrong clock, or with no time.

## Habits

| Rule | Delay | What it can cost |
|---|---|---|
| No `seq`, heard after a silence | 3 s, was 60 s | A first backlog that starts later is late: its visits come marked `late`, or not at all if the zone was visited since |
| A counter that skips | None once three steps have shown it, was 60 s at every position | Those three steps count as unobserved |
| Two unfilled outages | 3 s, was 60 s | As for no `seq` |
| A stuck counter | Two positions, once | Its alerts have the time as their `seq` |
| A clock set back, with no `seq` | Four positions, once | Up to four are lost if it is set back by less than that |

**The habit was first learned on arrival.** That is sooner, but it changed `unobserved_s`, and the test that our own delays change no alert failed at its first seed. What changes an
alert's content is now learned from the judged sequence alone. Arrival only shortens waits, which is enough for a recording that counts by 10 to open three gaps and not one for each position.

Seeds 1876 and 5106 lose three of their first seven positions, and differed from the model. We had blamed the model, which knew nothing of skipping. That was a third of the truth.
Numbers 1, 3, 5, 7 cannot be told from a count by two, so the model now has that rule. But the engine took 1, 2, 4, 6, 8 for a habit too, though the first step had shown the interval, and
on a lossy link it never saw the 32 in a row that end one. Three minutes later an outage got 3 s, and an exit was 40 s out. Now one interval is enough to measure a skip by, and a skip that the time accounts for exactly ends the habit.
Seed 20242, whose enter was decided two positions late, had been put down to the track filter. This change alone cures it too.

## What it costs in CPU

`experiments/BacklogCost.java`, with an argument: 10,000 live devices on one thread of a shared virtual machine, the best of five passes, in two runs.

| Counter | ns a position | Bytes allocated |
|---|---|---|
| Plain | 272, 349 | 15 |
| None | 262, 364 | 29 |
| Counts by 10 | 432, 585 | 300 |
| Stuck | 691, 815 | 305 |

With no counter it was 1.65 times the plain cost until such positions were given the short way too. The other two still take the long way, as does any device that has ever been reset.

## On a cluster

Three local nodes, positions over HTTP in real time, 20 devices of each kind, in two runs.

| Device | Outcome |
|---|---|
| No `seq`, silent for 88 s, wakes outside its yard | The exit is read 3.00 to 3.05 s after the position is sent |
| Counts by 6, every 21 s | 0.02 to 0.06 s. In the first run it jumped from a standstill, and the filter held it for its next position |
| No `seq`: live first, or newest first. A stuck counter, newest first | The visit, with its true dwell |
| No `seq`, and the backlog starts after 8 s | The same visit, marked `late` |
| No `seq`, and a clock corrected by 8 h | The visit |

## Accuracy

`bench --engine` on seeds not used before, in wrong visits per 10,000: `day` 0.69, `storm` 0.45, and `rough` 2.98, 1.19 and 1.32. A quarter of an hour earlier, on two other seeds, `rough` gave 3.16 and 2.33.
Trackers with a faulty counter or clock had 7 of the 16 mistakes of the worst run. Of the five that we read, four were glitches at a wake-up or just before a sleep, and one was drift at an edge. None was a matter of order.

## Rounding

Each gap was rounded by itself, so ten gaps could be 0.5 s out. The remainder is now carried. An edit inside a gap rounds the part before it for the stay that it ends, and the part after it for the one that it opens.
Stays that overlap share one running total in tenths, so one of them can still be a tenth out. Milliseconds would be exact, but 32 bits of them last only 49 days, and trailers stand for longer.

## Seed 914994

It had differed from the model since 0.1.0. A device that was waiting on a possible glitch during one edit was marked for a quick sweep. Believing the glitch brought it up to date, so the mark was
never used, and the next edit reached it after one second in place of ten. The model was right.

Late visits are now in the model too, as a second model with no past. The two agreed on all 372 late visits of the first 300 seeds at the first run.
