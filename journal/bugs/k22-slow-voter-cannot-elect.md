# A voter whose syncs take over 0.7 s cannot help to elect

- **Found by:** a developer, a model.
- **How it showed:** With the leader dead and the others on slow disks, nobody was elected.
- **Cause:** Each round has a new term, and ended before the voter had synced it.
- **Fix:** After one slow sync of a term, `FlushMark` syncs 16 terms ahead, so the next rounds need none.
- **Wrong guesses:** None.
- **Cost:** Such a replica restarts in a later term than its leader, which costs one election.
- **Test:** `DurabilityTest.votersWhoseSyncsOutlastAnElectionStillElect`, which fails without the fix.
