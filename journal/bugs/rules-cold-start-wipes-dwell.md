# Three messages with no fix turn a four-hour stay into 220 s
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a wrong dwell and `entered_at`, and no linger.
- **Cause:** `Timeline` followed their date of 1980 and then the true one, and the two shifts did not cancel.
- **Fix:** under rules V3 an unusable position gives the device its time only if that is due or is ours, and the next usable one may take it back. With no `seq` it has no place in the order. A clock that comes back from years away undoes its shift exactly. The clock of a file ignores rows with no fix.
- **Wrong guesses:** ignoring every such time left a wild time before it undecided, and changed `unobserved_s`. Barring unusable positions from starting a count made the alerts depend on the order of arrival.
- **Cost:** with no `seq`, time without a fix counts as a gap: the next position waits for it, and it is unobserved.
- **Test:** `WrongClockTest.aColdStartKeepsTheDwell` and `IndifferenceTest.unusablePositionsChangeNoVisitWhateverTheirTimes`, which fail without the fix. The script then saw the right outcome.
