# A tracker that reboots during an outage has its backlog thrown away
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a ten-minute stop gave no alert, and its positions counted as duplicates.
- **Cause:** a gap across a restart counted as one position however long it lasted, so it was neither awaited nor remembered.
- **Fix:** under rules V3, `Gap.mayHideOutage` makes it an outage that waits 3 s, longer if its backlog starts, and is remembered. The same goes for a gap that is measured by a slow heartbeat, and for one that a corrected clock made look short.
- **Wrong guesses:** None.
- **Cost:** a tracker that restarts at each waking keeps up to 256 outages of some 200 bytes. A late backlog across a restart is read 60 s after it stops, as its end cannot be known.
- **Test:** `RebootTest.theOldCountsBacklogGivesItsVisits`, `oneThatStartsAtOnceIsAwaitedToItsEnd` and `LateBacklogTest.aSlowHeartbeatWithNoSeqHidesNoBacklog`, which fail without the fix. The script then saw the right outcome.
