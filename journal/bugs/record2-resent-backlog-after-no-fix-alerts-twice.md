# A late backlog that is resent before the next fix is logged twice
- **Found by:** the tester of clients' records, a model.
- **How it showed:** the only live message had no fix and a date of 1980. The second copy of the backlog gave its visit again, in a new epoch.
- **Cause:** the outage was forgotten once it was whole, and the device had shown no newer time. So the copy looked like a restart.
- **Fix:** that of [the visit that was lost](record2-no-fix-at-reconnect-loses-late-visit.md): the outage is kept until a usable position follows it.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `NoFixTest.aLateBacklogThatIsResentBeforeTheNextFixChangesNothing`, which fails without the fix.
