# A compaction can take twice the catalog's budget of memory

- **Found by:** a reader of the journal, a model.
- **How it showed:** By reading only. No node has been seen to run out.
- **Cause:** Each `ZoneStore` has an `IndexMemory` with the whole budget, and [two are open](../catalog-compaction.md) during a compaction.
- **Still open:** Nothing has been tried.
- **Test:** None.
