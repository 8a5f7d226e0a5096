# A recomputation passed over a device that slept for longer than positions are kept

The tester of the operator's tools, a model, found it. The trailer's wrong visit to a job zone stayed, and nothing was named as unjudged.

**Cause.** Its track was empty, and an empty track was compared with nothing.

**Fix.** The engine still has its last place, so it is judged there. If it has moved on since, the time before its first kept position is named, if a revision was dated back to then.
A visit in that time shows that the device existed. So does the engine's total of unobserved time, if it exceeds that of the kept track by the sleep. A new device is not named.

**Test.** `RecomputingAsLiveTest.aDeviceThatSleepsForLongerThanItsTrackIsKeptIsJudgedWhereItStands`, `onceItHasMovedOnItsSleepIsNamed` and `soIsASleepThatOnlyLacksAVisit`. All were seen to fail.

The first try counted the removal and did not apply it, since the proposal was filed under the last slot that had a track.
