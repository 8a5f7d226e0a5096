# Tests that got weaker

Subject: Tests. Status: current.

[Those of 0.5.0](#the-nine-of-050) come last. A reader of the 427 commits between 0.3.0 and 0.4.0, a model, found 17 such changes. This is what has become of them.

## Restored

| Test | What had got weaker | Now |
|---|---|---|
| `RoundsTest` | A takeover on four cores could have 1.28 s of work in place of 0.5, and one workload was retuned | The limits and the workload are those of 0.3.0, and `Takeover` [meets them](hand-offs.md#the-first-allowance-again) |
| `FleetIT` | It accepted a broken promise 5, with half the senders | `TimelyIT` has the first load and checks, on cores of its own |
| `CompactionIT`, `StoredDataIT` | CI ran one round of kills in place of six, and skipped three tests | The stage `compactions` runs them all |
| The fault test's figures | `late` alerts were left out of the slowest | It also prints `slowest_gap_alert_ms`, which has them |
| `ManyNodesIT` | A round under way could be saved without a quorum | A fresh position for that very shard must also be refused, and be saved once the quorum is back |
| `ReplayedWaitsTest` | A miss of 10 ms became one of 60 ms | Both are there, and the first is [expected to fail](bugs/replay-takes-a-near-miss-as-in-time.md) |
| `CompactionSimulationTest` | Three seeds were compared leniently | All seeds are compared exactly, since [their faults](bugs/compaction-hastens-late-alerts.md) are mended |
| `ManoeuvreTest`, `JitterTest`, `YardTest` | Four tests of known bugs gave way to rates | The four are back beside the rates, and are expected to fail |
| `CompactionIT` | A round was tried again if its kill came too late | There is no retry. The test had waited for one node's start while the compaction went on, and now watches meanwhile |
| `WaitsSimulationTest` | A recovery could take 30 s | Each trouble has the worst of its 300 seeds as its limit, from 3 to 20 s. The first limit of 8 s is met only by kills, freezes and the means |
| `TestShards` | It ran only under the newest rules | The stage `upgrading` runs `ShardsTest` under the last release's too. No cluster can run under the frozen engine any more |
| `LateBacklogTest`, `RebootTest` | Corrections lost their exact times when they moved to `record` | `CorrectedTimesTest` has those that were missing: margins, glitches, bays, crossings and reboots. `AwkwardCorrectionTest` already had those of lost fixes and of edits |
| The `platform` workload | Fast devices got the four extra minutes of slow ones | After five minutes, 1,000 devices of each unsettled operator are asked, and a fast one that waits fails the run |
| `SimulationTest` | The model was told which stragglers were mended, and job zones got a tenth of the seeds | The model itself names the plain stragglers that must be mended, and is told only of the others. Job zones meet the model, and other orders of arrival, on every seed |
| `JourneyTest` | An order as likely as the truth was excused, two seeds were pinned nowhere, and 3% could be wrong | Nothing is excused, and the limit is 1%. Seed 1010461 passes, and 7017731 is expected to fail |
| `ManualIT` | Builds could take 30 minutes in place of 10 | No process may use more CPU than an example's six cores give in 10 minutes |

## Not yet restored

- Replicas with job zones are compared on a tenth of the seeds, as each takes about five times as long as a comparison with the model.
- `HiddenGapTest` briefly required that no position of a recording be late. That [wait was undone](bugs/waits-of-skipping-counters-fill-the-heap.md), so the case is an expected failure, and the number of late positions is capped.

## The audit's short wait

Its limit went from 3 to 3.2 s after it had failed. One second reader accepted that, and one objected that a wait may last at most its length plus twice the time that saves take, which a flat 0.2 s exceeds on a quick cluster.

The objection is right if the length is 3 s. The product's short wait is now 3.2 s, as the manual says, and that length is a default which may move for a reason on record. The [reason](bugs/batching-shortens-waits.md) is that our own batching made a position which came within 3 s miss its wait. That gave a wrong alert where the longer wait gives one that is 0.2 s later, and still within promise 5. The limit follows the new length with no added slack, so it stays.

## Second readings of this release's changes

Three models that wrote none of them read the changes to tests: through 5f8de38f, through 8a49b286, and from there to the release. Only the third ran anything.
Their objections to `ArchivingTest`, `TwinsTest`, `OddCounterTest`, `WaitsSimulationTest` and `CompactionSimulationTest` were met, and `TogetherIT` now checks the order of an erased truck's alerts.

The third reader found `JourneyTest`, `SimulationTest`, `ReferenceModel`, `HiddenGapTest`, `TwinsTest`, `ShardsTest`, `MembershipTest` and the stage `upgrading` stricter than before. It accepted these changes too:

| Change | Why it is no loosening |
|---|---|
| `EarlierTripTest` numbers its trips from 1 | It passes with the old numbers too |
| `ErasureTwinTest` expects seed 56 to fail, and caps the trips that another twin excuses | The fix that mended that seed lost other visits and was undone. The cap is new, and 5,000 seeds meet it |
| `RolledBackIT` finds a restored node's zone in `not-restored`, and not in force | The product changed on purpose, since a revoked key may have made that edit. Both facts are asserted |
| `ArchivingTest` gives a lost object up before its erasure ends | That test had been expected to fail. The wait for an administrator is still a known issue |
| The audit's standbys no longer rest by default | That is the nodes' own default now. `CompactionIT`, `TogetherIT` and the stages `audit`, `faults` and `slowness` ask for rest |
| In `WorkdayTest`, a differing copy ends no pause | The contract says that a repeat is no sign of life, and the limits fell afterwards |
| `RepeatedImportTest` lost its case of a postponed `effective_at` that 0.4.0 had passed over | The case was taken for undecidable, wrongly. It is back, and [passes](bugs/postponed-shape-stays-early.md) |
| `TogetherIT` [allows for senders that faults hold up](bugs/together-races-its-own-work.md) | It had asserted what is not promised. It does get more time, for recomputations during faults and for its compaction, but it compares more alerts, and its visits as exactly |
| `StoredDataIT` [opens each archive twice](bugs/stored-data-test-races-an-edit.md) | It makes the same three comparisons. Its race is narrower, and not gone |
| The audit's `never_stale` [accepts positions that await a look-up](bugs/look-up-is-an-unnamed-wait.md) | Only after a differing copy, and only if the answer names that wait and counts them |
| The stage `stories` has [cores of its own](ci-time.md#a-place-for-the-long-audit) | Its limits, seed and workload are the same, and 0.4.0 had no such stage. It no longer shows how promise 5 fares on a busy machine |

These objections stand:

- The cap of four threads in `record` and `engine-legacy` removes the load under which `bench --overload` once failed.
- The `platform` workload checks only 1,000 devices of each operator before it gives the extra time.
- `ManualIT`'s limit of CPU is too wide to catch a fourfold slowdown.
- The audit's `short_waits` replaces a claim that [was wrong](bugs/audit-forbids-a-documented-delay.md), but allows more for 20 s after any slow read, which cold nodes are likely to have. No exact test of its three stories makes up for that yet.
- The cap of nine late positions in `HiddenGapTest` is the number of its stragglers, so it shows only that no other position is late.

Another objection was met: the restored replicas of three simulations never kept outages in memory. Each simulation now has one that does, and another that has no room for them.

## Tests that could fail by chance

The third reader looked for fresh seeds that a known bug could fail, and for expected failures that could pass by luck, and found neither. The simulations of the engine, the record and erasure all have fixed seeds.
Running the server's tests again and again on one core did show two races, and reading showed a third:

| Test | The race | Failures on one core |
|---|---|---|
| `BinaryProtocolTest.goesRoundAnOwnerThatAcceptsConnectionsAndNeverAnswers` | It took the port of a stopped node before that was free | 37 of 79 |
| `HttpGateTest.aRefusedOrFloodingOperatorHoldsUpNoOther` | It took an operator's whole share of memory before the last request had given its part back | 3 of 397 |
| `WebhookRequestsTest.aRequestThatIsStillConnectingWhenItsLaneStopsIsNeverSent` | It trusted a sleep for the request to have begun, and would have hung otherwise | None of 4 |

## The nine of 0.5.0

A later reader, also a model, found nine tests that had got weaker with no equally strict replacement. This is what has become of them.

| Test | What had got weaker | Now |
|---|---|---|
| The long audit's latency | It could not fail its stage, and ran on an idle machine | **Not restored.** It runs beside the other jobs again, on eight cores of its own, but [still cannot fail](bugs/cold-cluster-misses-promise-5.md) |
| The audit's `short_waits` | Any slow read of the last 20 s excused a longer wait | The manual allows that wait, so the excuse stays. But each story must also meet the old limit once with no such excuse, and is told again at rest if it has not. `tamper` plants a story that never does |
| The audit's `never_stale` | A device that was ever sent a differing copy could hold any positions for a look-up | Only those that came after the copy, as the manual says. `tamper` plants one from before it |
| `HandOverTest` | The check of order skipped erased devices | It checks them too. Only an enter straight after that device's erasure may lack an exit before it |
| The poms of `record` and `engine-legacy` | A cap of four threads | The cap is gone. Those tests run beside the manual's examples again, though beneath them, so the load of 185 under which `bench --overload` [once failed](bugs/starved-cluster-does-not-settle.md) does not come back |
| `Settling` | Slow devices got more time, after only 1,000 devices of each operator had been asked | Every device of an unsettled operator is asked, for as long as that time lasts. The time stays, since a slow device's last position may be held for three intervals and then wait 15 minutes |
| `TogetherIT` | A retention that grows, a deadline that leaves out faults, and a stated margin | The retention is a fixed 200 s again, and no zone states a margin. The deadline still leaves out faults, since it replaced [a claim that is not promised](bugs/together-races-its-own-work.md) |
| `HiddenGapTest`, `ErasureTwinTest` | Cases became expected failures | Their bugs are fixed, and the marks are gone. `TwinsTest` marks each of its rarest seeds by itself |
| `RepeatedImportTest` | A case of a postponed date was deleted | It is back, as `soDoesALaterDateOfAShape`, and passes |

Without the margin, one run had given a strict operator three wrong stays. A margin does nothing for such an operator, and [the cause](bugs/overlapping-jobs-leave-a-redrawn-visit.md) was in recomputing.
Another run failed because three faults in a row struck the shard that a backup was copying. A backup now gives up only after ten tries in a row that fetch no segment.
As restored, it has run twice. The first run passed, and its recomputations were at most 67 s behind. In the second all visits were right, but three seconds of a sound truck with no `seq` were named as a guess.
That run's positions had expired, so the truck's itinerary was played through an engine. Stalls and repeats named nothing there. But our delay dates each arrival ahead by a varying lead, so three live positions can seem to have come out of order.
With such leads, 9 of 6,000 trips were named, seven of them for those very seconds. That build still had the check for positions that come late at their own pace. With [its successor](naming-guesses.md) none is named, and `UnevenArrivalsTest` keeps one.
The sweep also showed [another needless name](bugs/retried-rows-are-named-as-another-clock.md), which is open.

[A second reading](second-reading-of-the-fixes.md) found three more tests slightly weaker.

| Test | Now |
|---|---|
| `ReferenceModel` | A plain straggler that follows a mending which changed a visit must be mended, or be reported for a review |
| `TwinsTest` | Stories 84, 114 and 270 may name nothing, nor may eleven others that the same excuse had covered. Only 83, 139, 187 and 278 may have the live engine's guess at its late alerts named, and their visits must be right with no excuse |
| `Administrator.replace` | It confirms the disks only if the status prints that command. Otherwise the removal must end by itself |
