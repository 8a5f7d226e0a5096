# An import of job zones for a live device stops its shard

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** 100,000 job zones for a truck that had had one kept another operator's alerts back for over 62 s.
- **Cause:** The device's whole `JobList` was copied twice for each new revision.
- **Fix:** Each device is told once for a tick, and its list is kept in parts that double in length, so adding to it copies little.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JobLoadTest.anImportForATruckThatHasAJobIsNotedAtOnce`. The script's slowest alert then took 0.6 s.
