# A stop of under five minutes among bays never gets its linger
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** 245 s in a bay with `linger_s` 120, and no linger.
- **Cause:** only the present position was asked to prove a linger, and the enter is logged as the truck leaves.
- **Fix:** under rules V3 an enter that is dated back is followed by any linger that the last believed position proves.
- **Wrong guesses:** None.
- **Cost:** such a linger is at the last position of the wait, not at the first that was due.
- **Test:** `PresumedTimesTest.aStopAmongBaysThatEndsBeforeItsEnterIsLoggedGetsItsLinger`, which fails without the fix. The script then saw the right outcome.
