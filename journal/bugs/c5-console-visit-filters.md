# The page of visits leaves one out, or miscounts
- **Found by:** the tester of the console, a model.
- **How it showed:** 8.3 minutes left out a visit of 498 s. Days in the wrong order gave "0 visits". A list that was exactly full said that there were more.
- **Cause:** 60 times 8.3 is over 498 in binary. The days were not compared. A full page has a cursor even if it is the last.
- **Fix:** Minutes are rounded to milliseconds first, the days are checked, and one more item is asked for than is shown.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.theVisitsListedAreThoseAskedFor`, which fails without the fix.
