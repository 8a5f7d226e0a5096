# A count that restarts while a gap is open is taken for its backlog
- **Found by:** a tester, a model, as a lead. A developer, a model, repeated it on seeded trips.
- **How it showed:** the positions that waited behind the gap were dropped as wild, or judged after the newer ones.
- **Cause:** the first number that a gap lacked was always backlog, whatever its time. A new count reaches it at once if the old one was heard only briefly, or if its own first positions are lost.
- **Fix:** under rules V3 that position is a stray if it goes on from strays, or is timed just after the held positions of an outage that had time for its numbers.
- **Wrong guesses:** None.
- **Cost:** None known. 7 of 3,000 seeded trips are still wrong, against 52. In each the new count's first positions were lost too, and it was first heard at the very number that was due or just above the old count.
- **Test:** `RebootTest.aNewCountIsNoBacklogOfAGapThatTheOldOneLeftOpen`, which fails without the fix.
