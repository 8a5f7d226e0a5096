# A late visit is lost if the link comes back before the fix does
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a truck left a dock with no fix during an outage, and its first live message had none either. Its late backlog gave no visit.
- **Cause:** the twin stopped at the first position after the outage, usable or not.
- **Fix:** it goes on to the first usable one. The outage is kept until that has come, and its backlog is then read again.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `NoFixTest.theFirstFixAfterAnOutageEndsAVisitInItsLateBacklog`, which fails without the fix.
