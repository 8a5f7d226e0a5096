# Damage just before a power cut is cut off as a torn tail

- **Found by:** a developer, a model.
- **How it showed:** In a test, an acknowledged entry with one zeroed sector was dropped in silence.
- **Cause:** The mark of what is synced was never synced itself.
- **Fix:** It is synced after the log, and before the entries count. One sync cannot do: the disk would look the same after damage as after a write that never ended. `DiskWatch` takes either sync as progress.
- **Wrong guesses:** None.
- **Cost:** Each write of the log waits for two syncs in a row, where it waited for one. Over 1,000 appends of 64 KiB on a shared virtual disk, the first took 0.7 ms (p99 1.4) and the second 0.3 ms (p99 0.8). `faults` with seed 31 and 10 faults held.
- **Test:** `DurabilityTest.anAcknowledgedEntryThatIsZeroedJustBeforeAPowerCutCountsAsDamage`, which fails without the fix. There is still no test for the five other syncs in [what is on disk](../what-is-on-disk.md).
