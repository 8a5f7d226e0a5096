# Retention drops a lengthened visit unannounced

The tester of the recorded runs, a model, found it. A query for the period in which the corrected visit ended answered 200 without it.

**Cause.** A visit goes with its first version, and `complete_from` went by that version's end.

**Fix.** `ExpiringTimes` also finds the kept corrections whose first version is about to go.

**Test.** `DroppedCorrectionsTest.soDoesALaterEndWhoseCorrectionIsKept`.

Each retention of alerts costs one more look-up for each operator.
