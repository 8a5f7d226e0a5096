# An enter that an erasure hid for a while is never delivered

- **Found by:** the testers of the recorded runs and of the operator's tools, both models.
- **How it showed:** A later period was erased while a van's stay was open and a sink was behind. A backlog then ended the stay before that period, and the sink got only the exit.
- **Cause:** An [earlier fix](erasure-takes-stay-that-ended-before.md) hid such a stay until a position decided it, and readers passed over it meanwhile.
- **Fix:** Its alerts stay readable until a position shows that it reaches the period. Nothing that was hidden ever comes back.
- **Wrong guesses:** Making readers wait would hold up an operator's feed for as long as one van sleeps. Logging the alerts again would give them twice to a reader that had them.
- **Cost:** The enter of a van that sleeps through the period can be read until it wakes. It is from before the period.
- **Test:** `ErasureNotesTest.aStayLastSeenBeforeThePeriodGoesOnlyIfItProvesToReachIt`, which fails without the fix.
