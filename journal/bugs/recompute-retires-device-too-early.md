# A recomputation retires a device too early

The tester of visits, a model, found it. A visit that a job zone's end had closed was cut back to the last position, as `retired`.

**Cause.** The retirement was repeated straight after that position.

**Fix.** `TrackRun` repeats each event at its recorded moment.

**Test.** `RecomputingAsLiveTest.aRetirementKeepsItsMoment`.
