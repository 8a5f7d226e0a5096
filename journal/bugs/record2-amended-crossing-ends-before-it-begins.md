# A late backlog makes a crossed visit end before it begins
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a corridor that was crossed in an outage of 55 s was logged at 95 s, and amended to an exit at 80 s. Release 0.2.0 left it unamended.
- **Cause:** a whole visit that could not be logged as late amended only the exit of the logged one.
- **Fix:** if the logged enter is of the same episode and at the same outage, both are amended.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.aCrossingThatWasLoggedAtTheEndOfAnOutageGetsBothItsTimes`, which fails without the fix.
