# A webhook that has caught up needs the archive after a restart

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With the store down, a quiet webhook got no new alert after a restart, and its `lag_s` stayed 0.
- **Cause:** A place was saved only when a sink had passed an alert, so a new owner began in the archive. A failure to read was shown as no lag.
- **Fix:** Whenever more alerts have been archived, the places of all sinks that are past them are saved. A lane that cannot read shows how long it has been busy.
- **Wrong guesses:** None.
- **Cost:** With an archive, each sink gets a note in each shard, also where it has had no alert.
- **Test:** `FailingStoreTest.aQuietSinksSavedPlaceMovesPastWhatIsArchived`. The script then got all exits with the store down.
