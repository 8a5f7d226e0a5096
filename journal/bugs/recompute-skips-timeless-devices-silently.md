# A recomputation silently skips devices with no time

The tester of visits, a model, found it. Such a device kept its wrong visits, with `unjudged_devices: 0`.

**Cause.** Rows with no time were dropped from the track.

**Fix.** They are judged by their arrival, as they were live.

**Test.** `RecomputingAsLiveTest.soIsOneThatSendsNoTime`.
