# Damage to `zones.journal` is judged by until it is mended, and for good on a lone node
- **Found by:** the author of the journal's check, a model.
- **How it showed:** With the file overwritten under an open store, its zones changed or could not be read.
- **Cause:** The index read zones in a shared mapping of the file, so it saw whatever the disk held.
- **Fix:** `JournalBytes` holds a journal of up to a fifth of the machine's memory as a copy, which is checked as it is loaded. Readers never see the file, and the check mends the file from the copy, with no other node. It also mends all of a damaged stretch in one turn. [A larger journal](zones-judged-by-damaged-large-journal.md) is still mapped.
- **Wrong guesses:** None.
- **Cost:** The journal's size in memory that the kernel cannot take back, history included.
- **Test:** `ZoneStoreTest.damageUnderAnOpenStoreReachesNoReaderAndIsMendedWithNoOtherNode`, which fails without the fix.
