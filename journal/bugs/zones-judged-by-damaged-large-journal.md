# Open: damage to a `zones.journal` of over a fifth of the machine's memory is judged by until it is mended
- **Found by:** the author of the journal's check, a model.
- **How it showed:** A zone's bounds changed with the file.
- **Cause:** Such a journal is read in a mapping of the file, so that a small node can serve a large catalog.
- **Fix:** None. [Holding a copy](zones-judged-by-damaged-journal.md) cures smaller journals, and cannot cure this. A check at each use was worked through and not built: checksums cover records of up to 2 MB, shapes are opened in some twenty places, and a shard would have to stop in the middle of an entry until a good copy came.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ZoneStoreTest.damageToAJournalThatOutgrowsMemoryReachesNoJudging`, which is expected to fail.
