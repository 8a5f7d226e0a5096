# A device whose clock is far behind was taken to sleep

The tester of bills, a model, found it in [the fix for long sleepers](recompute-skips-sleeper-after-retention.md). A van with a GPS week rollover got a visit for the whole of a job at its present place.

**Cause.** Its last time was older than what retention keeps, which was taken for a sleep.

**Fix.** Only a device that keeps our time is judged at its last place.

**Test.** `RecomputingAsLiveTest.aDeviceWhoseClockIsFarBehindIsNoSleeper`, which failed before.
