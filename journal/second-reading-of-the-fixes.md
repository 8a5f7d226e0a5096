# A second reading of the fixes of 0.6.0

Subject: Tests. Status: a record of runs.

A model that wrote none of the code read the changes from 877f297a to 9edf65fb. It ran no build and no test, so "fixed" below means that a test asserts the fix and the journal gives its cause.
It read every changed existing test, the audit and the fleet's checkers. It read most new tests only by their names.

Most changed tests are as strict as before, or stricter. Three verdicts of "no fix is possible" do not stand, several bugs of visits are still open, and one mistake in CI's list of jobs fails every whole run.

## Changed expectations

| Test | What changed | Verdict |
|---|---|---|
| `MembershipTest`, a disk that went back | It expects the wait, and then that nothing is lost | Stricter. It also checks the status and the rescue |
| `MembershipTest`, a wiped node | It must wait and then join. The case that founds a cluster now names itself in `--join` | As strict |
| `WitnessesTest` | Every neighbour is awaited after a stop of all nodes | Stricter |
| `RolledBackIT`, `ComingBackIT`, `ToyCluster.rollBack` | An administrator confirms the disks | As strict about data, and the status must ask first. That two nodes go on unasked was given up on purpose |
| `Administrator` | It confirms the disks after a kill beside a dead node, and the keys after an override | Slightly weaker, for the same reason. It confirms the disks even if nothing asked |
| `SimulationTest` | Two seeds may differ by 1 m of noise | As strict. Both were expected failures, every other field must be equal, and no other seed has slack |
| `ReferenceModel` | After a mending has changed a visit, earlier stragglers need not be mended | Slightly weaker, on every seed. They are said to be left to a review, but the test does not check that one is asked for |
| `DroppedTrackTest` | A long replay is judged twice, and must be named | An expected failure became the opposite claim. The short cases are stricter, as they may name nothing |
| `WrongClockTest` | A visit amid rows that equal a later clock's must have **no** alerts | **Weaker.** It now requires the loss that it used to mark as a bug |
| `JourneyTest` | Three marked seeds pass. Two others, and a new one, need only be named | Enough for a rate. The name must cover the misjudged position |
| `WorkdayTest` | Two overtaken trips may have `late` alerts. The marked faulty ones pass | Weaker than the marked claim, in the way that was allowed. `OvertakenTest` has the visits |
| `DeafnessTest`, `NextTripTest`, `EarlierTripTest`, `SoundTrackerTest`, `HiddenGapTest`, `TimelessResendTest`, `ErasureTwinTest`, `ReviewsKeepRightVisitsTest`, `ReplayedWaitsTest`, `JournalTest` | Marks are gone, and cases were added | Stricter |
| `OpenOrderBugsTest` | It became `GarbledTest` and `ReplayedNearMissTest` | Stricter |
| `TwinsTest` | Stories 74 and 83 must be right. Stories 84, 114 and 270 may now have a guess of the engine's named | Stricter about visits, and slightly weaker about names. Four marks remain, on five stories |
| `HandOverTest` | Erased devices are checked again | Stricter. Each excuse needs an erasure of that device between the two alerts |
| `LogClockTest` | The marked leap moved to `SureTimeTest` | As strict |
| `OverriddenControlTest`, `LostErasuresTest` | Keys are suspended, and reads are refused | As strict, since the harm cannot be reached |
| `SweeperTest` | The marked copy that cannot know that it is one was deleted | **Weaker.** Its successor is told that it may be a copy, and the bug remains with equal serial numbers |
| `CutPackTest`, `MisreadTest`, `TripChainTest` | They expect a name | See the next table |
| `CatalogTest`, `ConnectorsIT`, `DroppedPeriodTest`, `GatewaysTest`, `LevelTest`, `DiscoveryTest`, `UpgradeTest` | They set up a member or an operator, or follow a type or a version | As strict |
| The audit's `short_waits` | Each story must pass once with no slow read to excuse it | Stricter than in 0.5.0 |
| The audit's `never_stale` | Only positions after the copy are excused | Stricter |
| `Settling` | It asks every device, within the same extra time | Stricter |
| `HandOffTest`, `HandOffsTest`, `NodeFlagsTest`, and the cases of rest in `ShardsTest` and `RaftGroupTest` | Deleted | Their subject is gone. Tests that asked for rest now run the only path |
| `RoundsTest` | Deleted | Nearly all of its subject is gone. But `Takeover` stays, and no test now checks its budget in time. `TakeoverCostTest` counts entries |
| The gates for 0.4.0 in `OriginTest`, `CompactionLeadTest`, `BundlesTest`, `OsmAndTest` and `ShardsTest` | Deleted | No loss, since no such node can be a member |

### CI

`.ci/jobs.py` has every stage of `.ci/stages.sh`, with the same seeds, counts and scales. It drops `--rest`, and tests upgrades from level 5 in place of 4. It adds `ErraticStoreIT` and a fault run with production settings.
The long audit's latency still cannot fail its job.

**A whole run must fail, however.** `process_tests` expects each class in the package `dev.waypost.e2e`, and `KafkaGateIT` is in `dev.waypost.server.sink`. The test runs, but the report then says that no test of that class ran.
Listing the jobs' classes beside the checkout's showed this one mismatch.

## Where no fix was said to be possible

| The case | Two situations with one input | Safer default | Named | What this reader looked for | Verdict |
|---|---|---|---|---|---|
| A long replay of a dropped track (`DroppedTrackTest`) | Yes | Yes, no visit is lost | Yes | Kept hashes, the pace of arrivals, and the alert log. Alerts can outlive positions, and have the time and place of a position. A replay repeats those exactly, and a real drive hardly ever does | Accepted where the alerts are gone too. Where they are kept, most cases could be decided, and the test's "nothing is kept" is untrue |
| A backlog whose rows equal a later clock's (`WrongClockTest`) | No, only one is built | No | Yes | Which rows can be copies. The five inside the zone equal no other row, so the visit took place in both situations. Only its edges are in doubt | **Not accepted.** Having no alerts is right in neither. No test shows that a review adds the visit |
| Three misjudged journeys (`JourneyTest.whatIsLeftToAGuessIsNamed`) | No | They are judged in the likeliest order | Yes | The earlier traces, which [say that such trips can be decided](second-look-at-undecidable-cases.md). They were not traced again | Closed as a rate, since each is named. They are not shown to be undecidable |
| Two rounds from one depot (`TripChainTest`) | Yes | Yes, a sound clock and then the file's order | Yes, unless a sound clock explains the file | Counters, places at the joints, the file's order and `epoch`. None differs | Accepted. But 14 of 3,000 faulty files with unseen moves are [wrong and silent](replay-of-files-in-no-order.md), and the test leaves that route out |
| A padded id (`MisreadTest`) | One message, with both situations in a comment | Yes, they stay apart | Yes, in `MistakesIT` | Whether the padded id takes up the other's count and place as that falls silent. That is likely evidence, but a replaced tracker can give it too | Accepted |
| A cut pack of 0.3.0 (`CutPackTest`) | Yes, equal bytes | Yes | Yes | The last row's stamp against the stamp in the file's name, and the neighbours in the manifest. An idle shard leaves the same gap, so these only hint | Accepted |
| A stay whose exit was in a lost object (`ErasureNotesTest`) | No. A stay that ended in the lost object before the period is not built | Yes, it is erased | Only by the removal's version of 1,000,000 | The device's positions. They lie in other segments than alerts, and the test loses only alerts. A kept position outside the zone, before the period, shows that the stay had ended | **Not accepted** while those positions are kept. `LostExits` never reads them |
| A wiped node that founds a cluster (`MembershipTest`) | Yes, as the folder is empty in both | Yes off the loopback, where the command must ask for it | Once the first cluster calls | The secret, keys that trackers bring, and neighbouring folders. The last is used, and the others do not decide | Accepted |
| Clocks that leap together (`LogClockTest`, `SureTimeTest`) | Yes | Yes, history stays | Yes | Trackers' times, which are used, and the shards' last stamps | Accepted, with one exception. The first start after an upgrade by a stop of all nodes has no note, and `SureTime` then believes the clock. The last stamp could stand in for the note |
| A copy whose disks have the same serial numbers (`OriginTest`) | No. The test has only the reboot | **No**, the copy deletes the original's archive | No | The boot's id, which already raises the doubt where there is no number, and the kind of number. A `wwid` is meant to be unique, and a `serial` such as `overlayblk` is not | **Not accepted.** `--same-serials` should be the default, at least without a `wwid` |

## Bugs that are not closed

| What happens | Test or evidence | In the known issues |
|---|---|---|
| A few positions from before a step back of the clock are taken for a restart. Open stays get false exits, and nothing is named | `TwinsTest.alsoIfTheEngineTakesThemForARestart`, story 134. Story 441 is in no test | Yes, but not in the README |
| A batch sender's shorter delay after a sleep leaves a stretch unjudged, and an import does not move an open stay | `TwinsTest.alsoInTheRarestStories`, `alsoIfAnImportMovesAStayThatGoesOnToTheNextBay` | Yes |
| A run counts other unobserved time than the live engine. In one recording a review then changes the visit | `TwinsTest.andItsRunAgreesWithTheLiveEngine`. Stories 103,018 and 103,066 are untraced, and in no test | Only the warning is |
| A stay keeps seconds of `unobserved_s` for a gap that was filled | `ReviewsWithoutThePastTest.alsoIfSeveralGapsLieCloseTogether` | Yes |
| Two estimates of `unobserved_s` on a cut track are neither fixed nor named | [Only read](bugs/unobserved-time-of-long-stays.md) | No |
| A recomputation names a stay at the first kept position that it could judge | [The recorded runs](recorded-runs-of-visits.md), none of which has passed every check. There is no test | Yes, but not in the README |
| With a retention, four visits kept unobserved time. A missing `silent` and a preview of 301 changes have no proven cause | The same runs | No |
| Without its stated margin, `TogetherIT` gives three of a strict operator's trucks a wrong stay | [Untraced](weakened-tests.md#the-nine-of-050) | No |
| A visit amid rows that equal a later clock's has no alerts | `WrongClockTest` | No |
| An erasure can take a stay that ended before its period, if the exit was lost | `ErasureNotesTest` | No. The README says the opposite |
| A copy with the same serial numbers deletes the original's archive | `OriginTest` | No, only in the page on the archive |
| Wrong clocks at the first start after an upgrade can expire history | [No test](bugs/most-clocks-wrong-expire-early.md) | No |
| One snapshot goes unnoticed, if a second node was frozen or cut off | [No test builds it](bugs/known-rolled-back-disk-loses-acknowledged.md), and serving is the less safe answer | No, only in the page on operations |
| A glitch just after a stop's first position is believed at one position a minute, and a resent place can hide a departure | [Left as they were](stops-and-sleeps.md) | The first only as GPS noise |
| Bursts of five or more positions count as unobserved, and a feed whose fixes outpace its polls can seem too fast | [Left as they were](speeds-and-steps-that-mislead.md) | No |
| A large run had 60 false lingers | [Not traced](stops-and-sleeps.md). Its missed exits are explained | No |

The rates of the order stage are closed on the seeds of `NamingTest`, with two reservations. That test counts a trip as named if any stretch of it is, wherever the mistake lies.
And `JourneyTest` and `WorkdayTest` still let 1% and 2% of their own seeds be wrong with no name, although those seeds should meet the same rule.

The other bugs that lost data or gave wrong answers have a fix and a test that asserts it.

## The documents

- The README still says that an erasure can miss a visit whose exit a bucket has lost. That is fixed, and the erasure may now take too much.
- The README leaves out the false exits after a clock was set back, and the stay that a recomputation names needlessly.
- No row of the known issues is of a fixed bug. The page lacks the rows marked "No" above. It also no longer has what is left of a wiped founder, a cut pack or a long replay, though it keeps other cases that cannot be fixed.
- [The entry on copied clusters](bugs/clone-deletes-originals-archive.md) names a deleted test, and says that a copy with no serial numbers goes unnoticed.
- The comment on `JourneyTest.fewJourneysWithSeveralGoWrong` says that `NamingTest` has those trips named, but the two use different seeds.

## What was done about it

This was added afterwards, by the authors.

| Finding | Outcome |
|---|---|
| CI's list of jobs; no test of `Takeover`; the documents | Mended. `TakeoverTest` checks the budget |
| Equal serial numbers | Only a `wwid` now counts, so a plain `serial` no longer makes the default unsafe |
| A visit amid equal rows | Its test is an expected failure again |
| The false exits, the stay that was named needlessly, the seconds of `unobserved_s`, stories 103,018 and 103,066, and the resent place | Fixed |
| The lost exit, wrong clocks at an upgrade, the unnoticed snapshot, and the wrong stays of `TogetherIT` | Open, and listed as known issues. None has a test yet |
| `ReferenceModel`, `NamingTest`, and the rates of `JourneyTest` and `WorkdayTest` | Not yet tightened |

## A third reading

Another model read what followed, from 9edf65fb to 1c6b65fe, and then closed what was left of the wrong alerts and the stored data.

**No test got weaker.** Of the twelve files, nine only gain cases. `TwinsTest` and `ReviewsWithoutThePastTest` lose marks of known bugs and gain seeds. `WrongClockTest` stopped requiring a loss.

| The case | What this reader looked for | Verdict |
|---|---|---|
| A jump just after a stop's first position is believed (`ParkedTest`) | The contract's glitch leaves a track of five positions that stands or moves steadily, and this one has just braked. The van is back at its very coordinates, which a real call would seldom give. But the contract has a return to such a place believed, for trackers that give fixed coordinates. Each excursion of the test can be driven, though 150 m in 20 s only just | Accepted. The input is sound, so by law 1 it is taken at its word and not named. It counts in the rates of accuracy |
| A query about an unknown device gives 200 | The contract's 404 is for operators and zones. It lets a group have members that have not reported, and an erased device must read as empty | Accepted. A recomputation, where an empty answer would mislead, gives 404 |
| Upgrade steps and costs | Each wait and refusal in the changelog and in [the journal](waiting-for-an-administrator.md) | `history` and the lone node's damaged journal lacked both, and have them now |

The snapshot, the clocks at an upgrade, the equal rows, the bursts, the polled feed and the tests of naming are closed. Each has its entry in `bugs/`, or in [naming guesses](naming-guesses.md).
