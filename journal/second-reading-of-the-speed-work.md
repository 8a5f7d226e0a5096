# A second reading of the tests that the speed work changed

Subject: Tests. Status: current.

A model that had not written the changes read every change to an existing test, helper, checker, workload, ceiling and CI script between c3f3c2e8 and 2d5715a9. It ran nothing.
No seed was dropped, no time limit was raised and no ceiling was raised. Some tests ask for less, as follows.

## `SleeperTest` asks for less, and the new rule can give a wrong alert

Commit 22538bb9 kept the test's assertions and changed its trip from one last position that leads away to two. The old trip would now fail. That reverses [the choice of 0.6.0](stops-and-sleeps.md) that late beats wrong. This trip, worked out by reading, shows the price:

1. A truck reports every 5 s, with `seq` and times but no speed. Positions 1 to 6 are in the middle of a yard that is 140 m wide.
2. It sets off at 10 m/s. Position 7, at second 0, is 50 m on and still in the yard. Then its link fails, and it buffers position 8, at second 5, outside.
3. At second 12 a new zone is drawn round the yard. The backlog comes at second 120.

The old rule waited, and raised nothing for that zone, which is right. The new one raises a `presumed` enter at about second 22, for a zone that the truck was never in, and an exit must follow.
If the edit deletes the yard's own zone instead, the true exit at position 8 gives way to a `presumed` one with `cause: zone_edit` and the edit's time.
[The fix's entry](bugs/last-position-that-jumped-hides-an-edit.md) admits that such a truck gets the edit, and the old rule did the same if the link failed one position sooner. But only the gain was counted, and none of the new cases in `EditTest` sends that backlog.

## Others that ask for less, or are doubtful

| Test | Verdict |
|---|---|
| `RaftGroupTest.anElectedReplicaHandsOverWhileItIsStillLoading` | It is new, and was loosened in eb6e2a11. The named successor had to lead in a later term, and now either other replica may. It still shows that a loading replica gives way, but not to whom |
| `ShardsTest.aFollowerWithNoRoomStaysAKeeperUntilItHasSome` | Its limits are the same, but after a failure it sets the placement in which it passes. The reason is sound, since an heir keeps its engine. No case was added for an heir with a tight heap |
| `SlicesTest` | Eight slices were due one tick after a split, and now after 192. The rule changed on purpose, and each step is asserted exactly, across a reload |
| `PlannerTest` | Two to four splits may run at once, where one did. The rule changed on purpose, and no node may have two |
| `WaitClockTest` | Its bounds are the same. The outage's case lost its mark, but its helper now hands the clock the exact outage, while `Owner` hands it the lesser of two estimates. No test covers that wiring, so the mark went on less than the whole fix |
| `ReferenceModel`, `ReferencePairs` | The comparison is as strict. They copy the engine's new rules for one jump and for losses in a backlog, so there they show only agreement, and cannot object to the trip above |
| `WaitsIT` | Stricter in this range. Just before it, 76817e7f swapped the erased van for another device. The van's case is back, but as an expected failure, so what once passed is now an open bug |
| `StampClockTest` | Unchanged in this range. In 76817e7f, the date of the entry by a wrong clock came to be checked just after the step, and no longer 11 hours on. That follows the new rule and is weaker. The same commit added 200 seeded sequences |
| `ErraticStoreIT` | Its checks and seed are the same, but after a failure it kills the backup later, once that has tidied up. The old test asked too much of an unfinished backup. One that is killed sooner leaves erased positions in the bucket, and this test does not show that the next one deletes them |
| The benchmark | Its checker, workloads and old figures are unchanged. The two new figures are kinder: `storm_whole_last_alert_ms` covers one storm device in six, and `redraw_silent_p99_ms` leaves out the slowest. Neither may stand in for `storm_last_alert_ms` or `redraw_silent_max_ms` |

## As strict, or stricter

`SplitTest` and `Trucks` keep their cuts, seeds, loads and assertions. The added wait for both groups is one more condition, and excuses nothing.
`SplitRunUpTest`, `MoveMemoryTest`, `CensusTest`, `Haulier` and `ReloadTwinTest` are stricter. Every count in `trips/ceilings.json` fell, and one that is gone allows none. The runner of CI only prints more of a failure.
The other changes add cases or follow new signatures. Every new test class has assertions.
