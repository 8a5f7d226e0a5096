# Open: a slow clock that is set right lengthens a stay, with no `seq` or in batches
- **Found by:** the tester of the alert rules, a model. 0.2.0 does the same.
- **How it showed:** a 60 s stay, heard without a break, was billed as 3,660 s and got a linger.
- **Cause:** `Timeline.isSetRight` needs a leap with no position missing, from a device that reports at its own pace. With no `seq` the leap counts as missing positions, and the later rows of a batch look like a recording.
- **Fix:** none has been tried. The rule for a tracker with a `seq` [wiped true dwell](rules-retried-upload-wipes-dwell.md) at first, and a wider one must not.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WrongClockTest.norWithNoSeq`, marked as a known bug.
