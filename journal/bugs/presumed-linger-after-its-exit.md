# A presumed linger is dated after its exit
- **Found by:** a tester of release 0.2.0, a model, as a lead. A unit test then showed it.
- **How it showed:** a backlog, or a retirement, ended the stay before the linger's time.
- **Cause:** nothing kept the time of an alert that was dated by our clock.
- **Fix:** under rules V3 `PairTimes` keeps it, and the pair's next alerts are dated no earlier. An amendment gives their visits the true times, so the bill does not grow.
- **Wrong guesses:** forgetting the time once a position had passed it missed an exit that was then dated back, at `EditIndifferenceTest` seeds 1336 and 1443.
- **Cost:** such an exit's `time` and `dwell_s` are the linger's, and differ from the visit's.
- **Test:** `PresumedTimesTest.anExitIsNotDatedBeforeAPresumedLingerButItsVisitEndsWhenItDid` and `norIsThatOfARetiredDevice`, which fail without the fix.
