# Open: while the stamps are ahead, a stop starts the ages of history again

- **Found by:** a model, as the price of [never guessing which clock was wrong](../stamps-after-a-wrong-clock.md).
- **How it showed:** In a test, an entry that was logged before a gap of an hour counted as logged at its end.
- **Cause:** A stop looks like a slow clock that is put right.
- **Fix:** None yet. History stays longer, though no longer than in 0.6.0, and the limit on size still holds.
- **Tried and failed:** Guessing by the size of the gap, which [deleted all history](two-stale-boots-delete-all-history.md).
- **Test:** `StampClockTest.andKeepsItsAgeOverAStop` shows it.
