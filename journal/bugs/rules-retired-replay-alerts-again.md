# Resending a retired device's positions logs its visits again
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a second visit under new ids, and a device that existed again.
- **Cause:** `Retired.isReplay` went by the last `seq` and time alone, and a resumed row had lost what `Repeats` goes by.
- **Fix:** under rules V3 a retired device keeps its traits, intervals, time of hearing and hashes. Its positions go through `Counters` like any others, in a row that is freed again unless one proves new. A replay from midway is no restart unless it counts from the start.
- **Wrong guesses:** None.
- **Cost:** about 20 more bytes in a snapshot for each retired device, and up to 1 kB if its clock has gone back. A device retired under 0.2.0 has none of this.
- **Test:** `RetirementTest.aReplayFromBeforeItsClockWasSetBackBringsNothingBack` and `IndifferenceTest.sendingAnythingAgainChangesNothingAlsoAfterARetirement`, which fail without the fix. The script then saw the right outcome.
