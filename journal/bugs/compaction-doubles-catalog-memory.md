# A compaction could take twice the catalog's budget of memory

- **Found by:** a reader of the journal, a model.
- **How it showed:** By reading only. No node has been seen to run out.
- **Cause:** Each `ZoneStore` had the whole budget for its index and for its journal, and [two are open](../catalog-compaction.md) during a compaction. With the heap, that is more than the machine has.
- **Fix:** All generations draw on one budget (`MemoryShare`), and what does not fit goes to mapped files. A generation gives its share back when it is closed.
- **Wrong guesses:** None.
- **Cost:** If a catalog takes over half its budget, part of the next generation is read through the page cache, until the next compaction or restart.
- **Test:** `GenerationsTest.generationsShareOneBudgetOfMemoryAndGiveItBack`, which fails if each generation has its own budget.
