# The outside check of corrected visits

Subject: Tests. Status: a record of runs.

**Problem.** A recording load test, kept apart from this repository, drives three nodes through faults and holds all that its clients sent and got against each promise. It was older than
promise 8, and failed on two seeds. Someone who had written none of the code sorted its failures, and taught it that promise in [a patch](experiments/outside-checker.patch).

## The first failures

| Failure | Who was wrong |
|---|---|
| 12 and 9 visits had no alert | The checker. A visit that is found in late positions has alerts only if they can still be logged in order |
| A logged episode was no visit | The checker. A glitch had split a stay, and a review joined it again |
| Operators were not settled at the end, and one exit was uncorrected | Both. The checker stopped at the first unsettled operator, so it never asked the others, and a busy node lets some reviews wait until it is asked. It also gave 45 s to waits that the manual gives 60. But a review that was asked for could still be put off for a minute (fault 2 below) |

The last row is inferred. Run through one shard, the saved rows of the operator with 10 devices waiting leave 11, which settle once asked. Those records hold no metrics of reviews, so fault 3 may have played a part.

## What it checks now

- Final visits equal the checker's own model, or under default rules `replay --visits` of the same rows in order, for all ten operators whose zones are not edited. Two of them are new, and send late backlogs and stragglers.
- The feed of changes is read through the faults. Versions count from 1 and come once, a later reader gets the same, and the last versions are exactly the closed visits. Any closed visit that is read is the version announced for that moment.
- A visit may lack alerts only if it is `late` and its device sent out of order. An episode may be missing only once the feed has removed it. No review is given up.
- After the old 45 s, each device that still waits must show one of the manual's longer waits. All is settled 70 s after the last position, now for the wildest operator too.

## Every run

Each has 20,000 bulk positions a second. From 2711 on, the nodes and the load shared four cores of a busy machine, and a cluster took 18 to 52 s to be healthy after a restart.

| Seed | Build | Faults | Outcome |
|---|---|---|---|
| 2701, 2702 | `3d41064d`, old checker | 10 each | As above |
| 2711 | `122629c3` | 7 | Not settled (fault 2), and one review given up (fault 1). All visits were right |
| 2712 | The same | 7 | All held |
| 2713 | With 2 and part of 1 mended | 6 | 57 devices never settled, and 23 had wrong visits (fault 3) |
| 2714 | With 1 and 2 mended | 10 | Two devices had wrong alerts (fault 4). The p99 before the first fault was 7.1 s, against 1.0 to 2.2 s in the three runs before. That was not looked into |
| 2715 | With all four mended | 7 | 89 of 90 checks held, and all visits that have a truth were right. One review in 440 was given up (fault 5) |
| 2716 | Later that day | 8 | One review was given up (fault 5). A node ended with 26 reviews due, four operators never settled, and 11 devices had wrong visits. Three retired devices had a page again, with held positions, after their old rows were sent again |
| 2717 | With 5 mended | 10 | 83 of 90 checks held, and no review was given up. Two nodes stopped reviewing, and their dumps show a review that spins in `Schedule.advance`, under `TimelyRun.carryOut`. Five operators never settled, and 38 devices had wrong visits. Five retired devices had a page again |
| 2731 | `28d538ae`, with all of these mended | 7 | Every check held |

## With hand-offs, at `6b0d9aa0`

The three ran side by side, on six cores each of a busy machine. None was run again. Before each fault, the load now spends a second reading `waypost_shard_handoffs_total`. No check changed.

| Seed | Setting | Faults | Alerts | p99 before the first fault | Outcome |
|---|---|---|---|---|---|
| 4201 | `--rest auto` | 12 | 61,170 | 0.24 s | All 91 checks held |
| 4202 | `--rest always` | 11 | 49,748 | 0.38 s | 90 of 91 held. One operator was not settled, though none of its devices showed a wait |
| 4203 | The same, with a slow disk and a slow link in place of a wiped disk and a half cut | 12 | 53,980 | 0.31 s | All 89 checks held |

**The failure of 4202** is probably the checker's. At 55.4 s after the last position, `settled` said that 2 were waiting. That count includes reviews, which no device's page shows, and the check allows for none.
A device's wait had ended at about 49.6 s, while nobody was asking. Its corrected visit was announced 0.3 s after the next call, and all was settled by 56.8 s, of the 70 allowed. The record does not show what the second of the two was.
Reading for this showed that a call of `settled` hurries a shard's reviews only once none of the operator's devices waits there. The manual does not say so.

**Hand-offs.** In 4202 and 4203 each node had taken 90 or more before the first fault, and a surviving node took one in the last second before each kill, freeze and cut of a single node. So failovers to a standby that rested
on one are all but certain, but that is an inference, since the metric does not name the shard. Under `auto` the readings show only two hand-offs, so that setting's own timing of them is hardly tried.

**Sinks.** In each run, the first deliveries to four webhooks at one address were the filtered log, for all 600 devices and through every fault. In 4203 a node gave up two groups for being slow.

**Not tried.** Senders gather only at a node that has 150, and the load has two binary ones. It has no Kafka or MQTT sink, and never sends a copy of a position with another place. Nothing shows whether its three editors' edits ever shared an entry.

## The product's faults

**1. A glitch passed for a second clock.** Two gateways brought 61, 63, 65 and then 62, 64, and 63 was a glitch. That made three "intruders" in a row, so the review gave up and nothing was corrected.
I first asked only that the outer two be in reach of each other, which misses a glitch of between one and two steps' reach. Now it also takes four in a row, and a counter that runs through them clears them.
Reviews still change none of 3,000 trips with a wrong clock and nothing late.
With no `seq`, a glitch of two positions 700 or 1,100 m off, amid rows that alternate exactly, still made four. Asking for five would only have moved the edge to two glitches close together.
So the outer two must now be nearer to each other than they are, on average, to the intruder. That fails wherever just one of the outer two is a glitch, which breaks the row. The 3,000 trips are unchanged by reviews as before.

**2. A review that someone waited for was put off,** twice for 30 s, in the hope that more of the track would spare a second one. Asking now ends that wait too.

**3. A node stopped reviewing.** It had made 25 reviews to the others' 91 and 336, and its gauge stood at 7 due. The pause after listing what is due was 30 times the listing's length on the wall,
so a stall of 5 s there stops corrections for 150 s. No thread dump was taken, so that this was the cause is an inference. The pause now goes by the shorter of the last two listings, and is 30 s at most.
That inference was wrong, as runs 2716 and 2717 showed. So was the next: that a debt for reading, from a cold and busy moment, was slept off at that moment's rate. It could be, and `ReadDebt` mends it, but four
shorter runs (2721 to 2724, with one restart of all nodes each) all settled without that. Thread dumps of 2717 had the cause. After a retirement, a review asked for a step of no time, the subtraction overflowed, and a timer
that sets itself again ran for 9e18 ms. `RerunTest` has it. Two runs of five minutes were lost to not taking a dump at the end of each.

**4. Places outvoted a sound counter and clock.** A backlog that three gateways shared was cut into runs wherever its places jumped, and some runs became a false epoch or were left out. In `replay`, of 1,500 such devices that jump often and
1,500 that drive with 1% of glitches, 19 and 1 had wrong alerts. Release 0.3.0 had none. A newer search for the likeliest way got the first example right by chance, and still had 17 and 1.
Runs are now never parted if counter and clock go on by the same number of steps, to within a tenth. That gives 0 and 0. Devices that report at uneven intervals were not tried.

**5. The review of a retired device was given up if it was back and had no place yet.** A review takes only the positions that the engine has judged, and went by the time of the device's place.
While its first new position waited for a gap, or had no fix, there was none, so the whole track was dropped and its visits were never corrected. Such a device now counts as judged up to its retirement.
Waiting for a place would have been simpler, but a device may never have a fix again, and its operator would never settle.

I had guessed that the operator `wild` sends wrong clocks, and that the checker was wrong to demand that no review be given up. But it only restarts counters, so the check stays.
The saved rows of six operators, without retirements, had not repeated it. Those of all twelve with their retirements did, for `wild` alone. With six rhythms of reviews,
one device of 2715 and three of 2716 were given up, all in this state, and none with the fix. That these were the reviews that the cluster gave up is an inference, since a node did not log them. It does now.

## A second reading of changed tests

In `df4bdc67..122629c3`, and in CI's lanes in `ad94b0d6..24d7c77d`, no fault test's limit or seed changed.

- `JourneyTest` had dropped seed 1006084 from its wrong journeys without keeping it as a right one, and `Trip` had begun to print a revision of 0 as it does 1. Both are mended.
- The fault test gained an operator, which adds checks. It posts with the admin key, so a request of its own that is still unread lengthens everyone's waits. The racing edits already did that.
- The reference model is now told which stragglers the engine mended. So `SimulationTest` would pass an engine that mends none, and only `CorrectionTest` and its like would not.
- A straggler in `CorrectionTest` comes 65 s late instead of 25, since the earlier one is now mended at once. A new test has that case.
- The test that left `RuleChangeTest` went with a laxer check of upgrades. The check is again that of 0.3.0.
- In CI, `faults` and `slowness` went from niceness 5 to 10, and `verify`, `schedules`, `long` and `audit` from 20 cores to 16. That makes them no easier.

## A second reading of the unit of `speed`

[The rule](second-look-at-undecidable-cases.md#the-unit-of-a-plain-speed) agrees with the sources of OsmAnd for Android, GPSLogger, Traccar's decoder, and Traccar Client for Android, iOS, Flutter and its SDK.
The SDK's knots have a `float`'s digits, but Ktor sends a `User-Agent` of its own. Java 17, which has the older way to print a `float`, and Java 25 print every one from 0.125 to 128 alike.
No source of OsmAnd's live tracking for iOS was found.

## The scripts of earlier bugs, before release 0.4.0

On cdcd3b3e, 120 of 121 saw the right behaviour. The other asks that a retention frees a full node, and that all three then use within 15 MiB of each other. The full node was freed, to 30 MiB, but the others kept 50.
A second run, made to list the files, passed. There the difference was the open log of a shard that the small node no longer held, which is up to 8 MB for each.
`waypost faults --upgrade-from` with the jar of 0.3.0 held its promises on the same commit, with seed 4401.

## Three more seeds, before release 0.4.0

These ran on a674bf36, which lacks only the [fix for differing copies](bugs/a-differing-copy-began-an-epoch.md). The last two had `--rest always`.

| Seed | Checks held | The checker's exit code |
|---|---|---|
| 4211 | 90 | 0 |
| 4212 | 90 | 0 |
| 4213 | 89 | 0 |
