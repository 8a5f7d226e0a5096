# Importing a file again undoes a later edit after a compaction

- **Found by:** the tester of the core, a model.
- **How it showed:** A file with a past `effective_at` was imported, its zone was widened, and the first revision was compacted away. The same file then brought the old shape back, and a parked van got a false exit.
- **Cause:** `ScheduleEdit` knew a state for history only by finding its revision. The same held for a run of undated states.
- **Fix:** A snapshot keeps [traces](../zone-traces.md) of the revisions that it drops, and edits compare with those too. Where no trace can tell, the request is refused.
- **Wrong guesses:** My first plan was to take every state from before the horizon for history. That would silently pass over a real correction.
- **Cost:** 16 bytes of journal for each dropped revision, up to 4.6 kB a zone, and 5 bytes for each kept revision after the first. Snapshots have a new format, so no compaction begins while a member runs 0.4.0.
- **Test:** `GenerationsTest.anImportHasTheSameOutcomeWhetherOrNotItsHistoryWasDropped` and `historyThatLeftNoTraceIsRefusedIfItWouldUndoAnEdit`.
