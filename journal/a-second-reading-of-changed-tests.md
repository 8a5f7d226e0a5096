# A second reading of the tests that changed

Subject: Tests. Status: current.

A model read every line that was removed from a test between 1c6b65fe and 16d388cd, and what took its place. It ran only `OrdinaryFleetsTest`. [Earlier readings](weakened-tests.md) cover the releases before.

## Restored

`OrdinaryFleetsTest.theEngineGuessesAtNothing` could no longer fail. `Offline.judge` had begun to take the engine's outcome on each tick, so the test found it empty at the end.
It now collects every outcome, and requires that some of them name a mending, which shows that it sees them. Both workloads pass, so no guess had been hidden.

## Objections that stand

| Test | What got weaker | What would restore it |
|---|---|---|
| `HiddenGapTest` | A recording may hold 7 positions while its rest is refused, where it held none. The rule changed on purpose, and the test now has stragglers, of which none may be late | A count of the heap for many such devices in the engine's own tests. Now only `AbuseIT` has one |
| `TrackSorterTest` | It went with its class. `PositionHeadTest` has 200,000 devices of one bin, but only two of one rank | A case with many chosen ids of one rank, and a limit on its work |

## Accepted

| Test | The change | Why |
|---|---|---|
| `UnobservedTest` | Two bursts of 20 give one loss, where they gave two | [The rule changed](bugs/pauses-between-long-bursts-are-unobserved.md), and new cases lie on either side of it |
| `UploadTest` | The rows on either side of a loss stay in one part | It follows the new rule, though it tries fewer ways to part an upload |
| `WrongClockTest` | A backlog that begins with equal rows need only have its visit's start named | That case is new. The old one was expected to fail, and now must give the exact alerts and no guess |
| `TwinsTest` | Seed 102,181 may name a guess at a clock, if its twin names the same | It was expected to fail before |
| `RolesTest` | The test of a warm standby under overload is gone | So is that behaviour |
| `PlannerSimulation` | Its nodes have been up for 600 s in place of 60 | It is a setting of the fixture, and no limit |
| `ReferenceModel` | It waits at small gaps | So does the engine now |
| `Administrator` | It confirms the disks only when asked | That is stricter |

`MembershipTest`, `WitnessesTest`, `JourneyTest`, `WorkdayTest`, `NamingTest`, `SimulationTest`, `ParkedTest`, `SpeedingTest`, `ShardsTest`, `MoveMemoryTest`, `BackupTest`, `LongIdsTest` and `TogetherIT` are as strict as before, or stricter. The other changes follow renamings.

## New tests whose first bounds failed, and the last changes

These were read as they stood at 80e4dd1a, and not run. The first bounds of the new tests were never committed, so only the present ones could be judged.

| Test | Does it test what its name claims? |
|---|---|
| `AdmissionTest`, a catch-up of 20 s in place of 10 | Yes. Its names claim no time for that, and the simulated compiler alone takes 15 s. The limit of 1.5 s on a position's wait is the claim, and is asserted. The 20 s were fitted to the result, so they only guard against a regression |
| `AdmissionTest`, its control | Partly. The storm is compared with followers that obey at once, and must leave a fifth less. The return at three quarters of the cores has no control, so nothing shows that it would fail without admission |
| `RehearsalTest` | Partly. Over 1,000 alerts show that vehicles come and go, but one total cannot show "wherever those lie": the depot alone might give them. It needs a count for the pole and the date line |
| `PlannerTest`, the late machine of 24 | Yes. It must own fewer than its even share of two, and nothing may move for 20 more rounds. It would also pass if that machine lost both shards |
| `ReferenceModel` | Yes, and it is stricter. A plain straggler beside a correction was exempt, and now must be mended or lie in a reported stretch. Its rule for small gaps repeats the engine's, so it shows agreement and not that the rule is right |
| `TwinsTest`, its excuses | Yes, and it is stricter. Fourteen seeds may name nothing, and the four that may are listed |
| `TwinsTest`, seed 102,181 | Yes. The visits must equal the twin's before any name is looked at, and the one name must be the twin's |
| `CasesTest` | Yes. No case changed. The engine was mended instead, by naming fewer jumps, and that rule has no test in the engine's own module |
| `ShardsTest`, `SplitTest` | Yes at the newest level. In the stage `upgrading` some now raise the level first, so they test an upgraded shard and not the older rules |
| `Books`, of `TogetherIT` | It is weaker. A visit from before `complete_from` may lack its hours, and nothing requires that any visit be left to check. A missing length now counts as 0 in the sums, where it failed |

## Not read by another

The reader wrote the changes to `EntryPackingTest`, `RowPackerTest`, `AllowancesTest`, `PeerLinkTest`, `UnfinishedSegmentsTest`, `FlatObjectsTest`, `SchedulerTest`, `CostsIT` and `OrdinaryFleetsTest`. The first was rewritten for [the batch](one-batch.md), and most needs a second reading.

`TakeoverCostTest` was changed after these readings. It failed in one run of five, since its follower had never begun to judge: a node now takes on no standby of a busy shard in its first 12 s,
and the test's load raced with the first order. It now waits for the standby before it sends, and its bounds are the same. It then passed 14 times in 14.

## Two repairs of races, and two tests made stricter

A model that wrote neither read d7da24b1 and a6e754e8, and ran both tests.

| Test | Verdict |
|---|---|
| `TakeoverCostTest`, d7da24b1 | As strict. No bound changed, and the wait only makes sure of the standby whose takeover it counts. It no longer shows that a standby begins under a load that is already there, which `AdmissionTest` and `ReturningNodeIT` do |
| `DurabilityTest`, a6e754e8 | As strict. It still cuts the power only after it has seen the draft, with the same losses and assertions, and a failed write still fails it. The cut may now also fall amid an entry. As before, the draft may be finished by the time of the cut, so a run can pass without having torn one |

The same reader then tightened two tests that the table above found wanting.

| Test | Now |
|---|---|
| `AdmissionTest` | It has two controls. With followers that obey at once, the first shard takes over 60 s and not under 20. At 1.4 times the load, positions wait over 10 s and not under 1.5 |
| `RehearsalTest` | Each zone must have over 500 enters and as many exits, and an act that is cut short has no alert from after the cut. That found a fault: vehicles of a zone across the date line were put at longitude 0 |
