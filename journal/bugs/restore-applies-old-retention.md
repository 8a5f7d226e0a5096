# A restore deletes what it restored

- **Found by:** a review of the code, by a model.
- **How it showed:** A backup with a retention of 20 s was restored half a minute later, and had no positions. A backup that is a month old does the same under `--positions 30d`.
- **Cause:** The restored cluster began with the backup's retention, and ages count from arrival. `--max-size` is for one node, so a restore onto fewer nodes deleted history too.
- **Fix:** A restored cluster begins with no limit on age or size, and each founder logs what they were.
- **Wrong guesses:** Not counting the time since the backup was weighed. It leaves the limit on size, and a backup that is restored because the retention was a mistake.
- **Cost:** The retention has to be set again.
- **Test:** `FoundingTest.aRestoredClusterHasNoLimitThatWouldDeleteWhatWasRestored`, which fails without the fix.
