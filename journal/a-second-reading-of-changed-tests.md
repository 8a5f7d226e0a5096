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

## The changes for six shards, vectors and the new manual

A model that wrote none of them read every change to a test between a6e754e8 and d52fccf8. It ran no test, so what it says of random failures comes from the code alone.

### What got weaker

| Test | What it no longer catches | What would restore it |
|---|---|---|
| `PlannerSimulation` | It still founds twelve shards, so no bound changed, but most cases of `PlannerTest` now test a cluster that is not the default. With six shards, only founding, even growth to 24 nodes and the spread of a dead owner's shards are tested. The bounds on moved slots, moves at once and neighbours are not, nor are slow and full nodes | The cases of growth should run from six shards too, with a stated bound of their own. The cases of a slow machine should do so with the counts that six shards give |
| `ReferenceModel` | It now passes over the gap of a mended straggler, as the engine does. So it cannot show a real late visit that both leave out there. Its old reading gave a false visit in seed 3027, so the change is right | The late visits of such a device should be compared with those of its track in time |
| `ArchivingTest` | Its many segments are now written under the current rules, and that is why the page's test passes. Objects of earlier releases are still read as before, and these cases no longer page through them. What is left of that bug has no test | One case should page through segments of the older rules and compare the visits |
| `WebhookRequestsTest` | Its hanging requests were one more than a pool held. They are now 200, and a pool holds 1,024, so it does not reach that limit. `PostLinesTest` reaches a limit of one, but not through a sink | It should give its clients a pool of 64 lines |

**The default of six shards is worse in two ways.** Growing to 1,000 nodes moves each slot's replicas 4.03 times, which is under 1% over the old bound and harms nobody.
The other way matters more. By the formula of `OwnerBalance`, one of three nodes must now be 1.38 times as slow as another before it gives up a shard, where 1.19 times was enough. The taker then owns half of all devices, where it owned five twelfths.

### What is as strict, or stricter

| Test | Verdict |
|---|---|
| `StorageIT` | It is as strict. Its bound only makes sure that over twelve segments were damaged, and it founds the twelve shards that it always had |
| `ReturningNodeIT` | It is stricter. The planner splits three shards on three nodes into six, so the old count of three standbys could be met in passing. All six must now come back |
| `CorrectorTest` | It is as strict. Both old loads lie on the same sides of the highest level, and the new level has cases on either side |
| `SchedulerTest` | It is as strict. One case takes the length of a turn from the product in place of 150 ms, and the old cases run with no crowding |
| `HiddenGapTest` | It is stricter. The old case of three gaps must now pass, a harder one has its mark, and a recording may hold fewer positions |
| `ErasureIT`, `NodeFiles` | They are stricter, since saves are searched too. Nothing asserts that an erased device was first seen in a save, as a checkpoint can satisfy that control |
| `ManualTest`, `Example`, `ManualPage`, `scenes.sh` | Every example of every page must still run, and links are now checked. The scenes that went belong to mentions that left the manual. Most were reads or bare names of commands, and other tests still reclassify and delete a source |
| `RefusalsTest`, `UnevenArrivalsTest`, `OverloadSimulationTest` | They only lost their marks, so they must now pass with the same bodies |
| `AdmissionTest`, `RehearsalTest` | They gained controls and assertions. Both have simulated clocks, and the rehearsal has a fixed seed |
| `Books` | It is stricter. Every closed visit must have its hours again, which ends that objection above |
| `SettlingTest` | The simulator now says which devices are slow. That excuses a slow device whose interval the cluster has not learned, and no longer a fast one that it takes for slow |

`HeadStartTest`, `SplitRunUpTest`, `GroupsTest`, `HindranceLogTest`, `LongIdsTest`, `ZoneProbeTest` and `WebhookAnswersTest` are as strict as before, or stricter. The other changes add cases or follow renamings.

Six marks of `@KnownBug` were removed and two were added, and the known issues agree with all of them. The marks that have no row there are limits which the manual's page on testing lists.
[Seeds 809 and 5862](bugs/five-seeds-of-the-simulation.md#what-is-left) of the simulation were still open at this reading, with neither a marked test nor a row. The first gave a false late visit, and has since been fixed.

### New tests that could fail at random

| Test | Verdict |
|---|---|
| `ShortWayTest` | This is the likeliest. It draws a new seed for each run and has a statistical floor, which some seeds once missed. The fleet was then changed and the floor doubled, and no margin over many seeds is recorded. The floor should be asserted for one fixed seed, and the equality for a new one too |
| `FilterLanesTest` | Its floor is a third where 56% were measured, over 3,840 receivers, so that is safe. Like `ShortWayTest`, it would fail on a rare seed if the lanes really differed from the filter, which is its purpose |
| Both, on another processor | The kernel uses only operations that are exact or correctly rounded, and its 64 lanes are a multiple of every vector's width. So neither test depends on that width |
| `LateVisitsKeepTheirZonesTest` | It goes by the wall clock. If its second visit takes over 3 s to be listed, it is skipped and does not fail, so a busy machine can leave that fix untested |
| `ErasureIT` | It waits up to two minutes for a save of every shard. The first is due after 5,000 positions and 10 s, so the margin is wide |
| `TestPeers` | It no longer tries another port if one is taken, and relies on its claims. Those keep clear of `FreePorts` only where the ephemeral ports begin at 30,000 or above, as they do by default on Linux |

No race was found in `SharedSenderTest`, `PostLinesTest`, `LaneStartsTest`, `ChoreTest` or `UndealtRowsTest`, which use real threads, nor in the new cases of `RaftGroupTest` and `ShardsTest`.

Three of those were then mended. `ShortWayTest` compares the replicas on a fixed seed and on a new one, and holds only the fixed one to its floors. `WebhookRequestsTest` fills a small pool again.
`PlannerTest` bounds the moves from six shards up to 100 nodes, and has a slow machine shed one of two. With two shards a node, a machine whose cores are full may need a second round of 12 s to do so.
`ReferenceModel.endAlone` later took the engine's new rule for a late visit with no shown end. It is worked out from the model's own alerts, and the same test also compares with the track in time, so it is as strict.

## The changes that had had no second reader

A model that wrote none of them read these at d286aea4.

| Test | Verdict |
|---|---|
| `ShortWayTest` | As strict. The replicas are compared on two seeds where they were on one. Its floors only show that the comparison is not empty, which one seed does |
| `WebhookRequestsTest` | As strict. Its pool has 64 lines and 65 requests hang, as before the pools grew |
| `PlannerTest` | As strict. With four shards a node the slow machine has exactly its old loads, and the other cases are new. Growth from six shards to 1,000 nodes is still untested |
| `VanShard` | As strict. `Thrift.NONE` is the old `false`, and its hand-offs went with `--rest` |
| `Archivist` | Stricter. It lengthened the retention of `TogetherIT` during faults, and is gone |
| `.ci` | It has not changed since a6e754e8. Each stage of 0.5.0 is a job with the same counts, seeds and rounds, less `--rest`. `upgrading` follows the last release's rules, and a class that runs no test now fails the run |

The same reader met two requests from above, so these have been read by nobody else.

| Test | Now |
|---|---|
| `ArchivingTest` | A new case pages through objects of the older rules, whose first visit is removed in the last. It fails if such objects are taken to correct nothing |
| `ErasureIT` | It copies each shard's save before the erasures, and requires that the copies hold every device that is to be erased |

## The last changes before 0.6.0

The same reader went through the others' changes to tests between d286aea4 and 9619ccd6, and found no race. `ReplacedCheckpointTest` passed 10 times in 10 and the new case of `SettlingTest` 140 times in 140, with [their process stopped now and then](tests-on-a-busy-host.md).

| Test | Verdict |
|---|---|
| `LateBacklogTest`, `OpenEndsTest` | One case asks for less, since the rule changed on purpose. A truck that parks 5 m outside had its late visit logged within 100 s. It is now logged when the truck leaves, or after a day, and both are asserted |
| `GivingUpTest` | Three new cases passed at first, and became expected failures when their fix was narrowed. They are no weaker than at d286aea4, which did not have them |
| `ReferenceModel` | It follows the engine's new rules for visits that wait in a margin and for sweeps after a stall, so there it shows agreement only. `OpenEndsTest` and `EditTest` give exact alerts for both |
| `StandingWaitsTest` | Half of its seeds now end their file while waits stand. So only the other 50 show that the alerts come with no such end |
| `BatchQueueTest` | As strict. A batch from before an outage is expected first, which is the fix |
| `UpgradeTest`, `HandOverTest` | As strict. Only the logs of 0.6.0 may lack a checkpoint |
| `StoredDataIT` | As strict. It asks for alerts and positions at once, so both still have to be read before a sweep that comes 10 s after the start |
| `HiddenGapTest`, `SimulationTest` | Stricter. Three cases lost their marks, and two harder ones have them |

The other changes add cases.

Another reader took the changes that the first had written, and the checks' own code.

| Change | Verdict |
|---|---|
| `RaftGroupTest`'s limit for stalled voters | At first looser, since failed elections could stretch it to 240 s. It now follows only the strain of the paused replicas, and is as strict as before on a host that has time |
| `Settling`, the claimed ports, `ErasureIT`, `ArchivingTest` | As strict |
| [The patch to the checker of visits](experiments/checker-of-visits-0.6.0.patch) | More lenient: any half second between applying and reading can excuse a name, and a noisy device's truth comes from `replay`. No verdict of this release rests on it |
| `StayAtAnEdgeTest` | It had been [moved to where it passes](bugs/what-is-left-of-late-visits-at-an-edge.md), and now has both distances |
