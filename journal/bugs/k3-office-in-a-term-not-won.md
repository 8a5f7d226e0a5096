# A replica could take office in a term that it did not win

- **Found by:** a developer, a model.
- **How it showed:** Reasoned, never seen on real processes. The test does what the stalled thread would.
- **Cause:** Ratis decides that it has won and takes office in two steps, and checks only that it is some candidate.
- **Fix:** `Ballot` counts the votes of each term. Ratis makes a new leader's appenders before it logs or sends anything, and `PeerTransport` then restarts a replica that lacks a majority of that very term.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RaftGroupTest.aCandidateCannotTakeOfficeInATermThatItDidNotWin`, which fails without the fix.
