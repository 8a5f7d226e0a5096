# One failed sync of the zone catalog leaves shards without an owner for good
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** After 2 s of EIO during an edit, shards that this node won never served.
- **Cause:** `LocalCopy` gave up syncing until a restart, since a later sync may report success for lost pages. So its version never rose, and its replicas waited for it.
- **Fix:** After a failed sync, `Journal` writes the unsynced records again before the next, which comes a second later. It fails while one of them is lost, until `JournalCheck` has fetched that.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JournalTest.syncsWorkAgainAfterAFailureButNotWhileItHasLostARecord`. The script is right afterwards.
