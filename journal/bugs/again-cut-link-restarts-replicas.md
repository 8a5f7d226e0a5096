# One cut link restarts healthy replicas every 17 s
- **Found by:** the tester of the fixes to the cluster, a model.
- **How it showed:** 18 restarts in 55 s, each with a false warning that nobody was elected. Nothing was lost. Release 0.2.0 did not do this.
- **Cause:** The new `StallWatch` took only the leader's own answer as a sign of a leader.
- **Fix:** A replica says whether it has just heard from its leader, and any such answer ends the count.
- **Wrong guesses:** None.
- **Cost:** One more byte in an answer, which 0.2.0 ignores.
- **Test:** `RaftGroupTest.oneCutLinkRestartsNobody`, which fails without the fix.
