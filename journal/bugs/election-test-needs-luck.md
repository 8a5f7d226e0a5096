# A test of elections failed now and then

- **Found by:** a run of the cluster's tests on a busy machine.
- **How it showed:** `RaftGroupTest.aCandidateCannotTakeOfficeInATermThatItDidNotWin` timed out in one of two runs.
- **Cause:** It polled for the replica to be a candidate. With both other nodes stopped, that lasts only a moment of each election time-out.
- **Fix:** The test makes the replica stand, and holds Ratis's lock until it has tried to take office.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** The same one. It still fails without the check that it is for, and passed five runs in a row.
