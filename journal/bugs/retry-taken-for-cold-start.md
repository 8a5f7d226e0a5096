# A retry of messages with no fix and no date is judged again
- **Found by:** `IndifferenceTest`, run on new seeds by a model. The tester of clients' records, a model, then showed it on a node.
- **How it showed:** at seed 1687, a batch that was sent twice began a new epoch, and its usable positions were judged twice.
- **Cause:** five coarse positions dated 1980 near the last place pass for a clock that was set back, though they were copies.
- **Fix:** unusable positions that come at once from the middle of a count begin no epoch. A cold start counts afresh.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `NoFixTest.aRetryOfMessagesWithWrongDatesIsNoColdStart`, which fails without the fix.
