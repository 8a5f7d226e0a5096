# Damage to `zones.journal` under a running node is served and never repaired
- **Found by:** the tester of the core, a model.
- **How it showed:** One node showed a corner 1.5 km out, and its replicas were outvoted and rebuilt without end.
- **Cause:** Records were checked only at a start, and on their way to other nodes.
- **Fix:** `JournalCheck` reads the journal through at 10 MB a second, and checks a record before a zone is served from it. A bad record is overwritten in place with another node's copy, and compiled tiles are dropped.
- **Wrong guesses:** None.
- **Cost:** Up to 10 MB a second of reads. Judging still read zones unchecked, which is [a bug of its own](zones-judged-by-damaged-journal.md).
- **Test:** `CatalogTest.damageToTheJournalIsNotServedAndIsMendedUnasked`. The script is right afterwards.
