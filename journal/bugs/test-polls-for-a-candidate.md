# A test of taking office fails now and then
- **Found by:** the fixer of the cluster, a model, and repeated runs of the cluster's tests.
- **How it showed:** `RaftGroupTest.aCandidateCannotTakeOfficeInATermThatItDidNotWin` timed out in 6 runs of 20. It is the likely reason why CI's `verify` stage failed on e226a5e2.
- **Cause:** It polled for a replica to be a candidate, which with nobody to ask lasts only a moment.
- **Fix:** The test makes the replica a candidate itself, under Ratis's lock. It asserts the same refusal, and still fails without the guard. The lead developer, a model, checked the change.
- **Wrong guesses:** A random seed, or a port that two stages shared.
- **Cost:** None.
- **Test:** That one.
