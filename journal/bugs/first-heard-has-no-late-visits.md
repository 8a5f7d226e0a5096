# Open: a device first heard at a high `seq` gets no late visits from before that
- **Found by:** a developer, a model.
- **How it showed:** a backlog that came over 3 s after the first live position was saved and counted, and gave no visit.
- **Cause:** what came before the first position is not remembered as an outage. To admit a late visit, the engine must know every zone that the device has been in since.
- **Fix:** none. Remembering it as an outage was tried on 10,000 devices first heard at 500: each then counted for 1,294 bytes instead of 480, and a position took about twice as long. That would last a day for every fleet that joins with its counters running, and could have its devices refused. A cheaper way was designed and not built: a few bits in the row for the zones visited so far, and an outage that is made only when its backlog comes. That outage would have no first position to read on to, and a reboot's low numbers would fall into it.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `LateBacklogTest.aBacklogFromBeforeADeviceWasFirstHeardGivesItsVisits`, marked as a known bug.
