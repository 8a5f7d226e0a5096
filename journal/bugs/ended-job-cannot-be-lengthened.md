# A job zone that has ended cannot be given a later end

- **Found by:** the tester of everyday use, a model.
- **How it showed:** The same row with a later, past `effective_until` gave "1 changed", but a recomputation still billed 600 s of 1,800.
- **Cause:** `ScheduleEdit` took the shape for known, without asking whether the old delete cut it short, and so saved only a second delete. A table of dated shapes had the same fault.
- **Fix:** In a request that has any news, a state counts as known only if the zone's schedule lets it last until the request's next state. Edits are logged under a new kind of record, so those of 0.4.0 keep their results.
- **Wrong guesses:** I first applied that to every request, which [undid edits](import-again-undoes-later-edits.md).
- **Cost:** A changed file with two dated states now overrides a dated edit that was saved between their dates.
- **Test:** `RepeatedImportTest.aJobThatHasEndedCanBeGivenAnyOtherEnd` and `aLaterDateThatRelease040PassedOverKeepsItsResultUntilItIsSavedAgain`, whose first half shows the old result.
