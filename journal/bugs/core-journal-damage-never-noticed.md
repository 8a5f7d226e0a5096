# Damage to `zones.journal` under a running node is served and never repaired
- **Found by:** the tester of the core, a model.
- **How it showed:** One node showed a corner 1.5 km out, and its replicas were outvoted and rebuilt without end.
- **Cause:** Records were checked only at a start, and on their way to other nodes.
- **Fix:** `JournalCheck` reads the journal through at 10 MB a second, and checks a record before a zone is served from it. A bad record is overwritten in place with another node's copy, and compiled tiles are dropped.
- **Wrong guesses:** None.
- **Cost:** Up to 10 MB a second of reads. Judging and `bbox` queries read zones unchecked, so they can be wrong until the check comes round: 0.1 s for a small catalog, 3 minutes for 10M zones. With no other node, reads of the zone fail and judging goes on.
- **Test:** `CatalogTest.damageToTheJournalIsNotServedAndIsMendedUnasked`. The script is right afterwards.
