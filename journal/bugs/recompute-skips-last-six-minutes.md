# A recomputation skips the last six minutes

The tester of the recorded runs, a model, found it. A preview listed 10 added visits, and applying it made 5.

**Cause.** Once the live device was further on, the comparison stopped a fixed six minutes before the job's last position.

**Fix.** Applying takes the live positions that have come since, and the comparison stops only where the run itself has a transition undecided.

**Test.** `RecomputingAsLiveTest.theLastMinutesOfADeviceThatGoesOnReportingAreApplied`.
