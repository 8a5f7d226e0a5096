# A retried first upload is taken for a slow clock, and a stay loses its dwell
- **Found by:** the tester of the alert rules, a model. It came with the fix for [a corrected clock](corrected-clock-splits-a-visit.md).
- **How it showed:** a new device uploaded a stored trip that ended in a depot, and then reported live. The 8-hour stay was billed as 86 s, with no linger.
- **Cause:** each position decided afresh whether the device was sending a recording. A copy, a tie or a position with no fix never looked hurried, and nor did one that waited on a gap, as all do in an upload that begins midway or comes newest first.
- **Fix:** only a usable position whose time goes on decides it, and one that comes while others wait on a gap counts as hurried.
- **Wrong guesses:** None.
- **Cost:** a slow clock that is set right straight after a gap is taken for a device that wakes, as in 0.2.0.
- **Test:** `WrongClockTest.howeverItWasSent`, whose five cases fail without the fix.
