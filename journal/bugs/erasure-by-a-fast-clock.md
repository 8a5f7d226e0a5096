# Open: an erasure that is ordered while the clocks are ahead drops later positions

- **Found by:** a model, by reading the code of 0.6.0.
- **How it showed:** In a shard's test, a device was erased by clocks that were ten hours ahead. Once they were right, its new positions were dropped.
- **Cause:** An order with no `to` ends at its own date for what comes later.
- **Fix:** None yet.
- **Tried and failed:** Dating the order back when the clocks are set back. That [undid erasures](slow-clock-undoes-an-erasure.md), since a live position after a fast clock is the same input as an erased copy under a slow one. It needs a word from an administrator on which clock was wrong.
- **Test:** Two cases of `SetBackClockTest` and one of `WaitsIT` show it.
