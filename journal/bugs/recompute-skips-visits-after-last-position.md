# A recomputation skips visits after the last position

The tester of visits, a model, found it. A wrong job zone's visit to a sleeping trailer stayed after the zone was corrected.

**Cause.** The comparison ended at the device's last position.

**Fix.** It goes on to the job's start.

**Test.** `RecomputingAsLiveTest.soIsOneThatIsStillAsleep`.
