# After a restore, a new operator meets an erased one's zones

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A backlog from between the erasure and the restore raised alerts for the erased operator's zone.
- **Cause:** The restore deleted the zones as of its own time, but the order drops only positions from before itself.
- **Fix:** Those deletions are dated at the order.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasuresTest.aRestoreEndsAnErasedOperatorsZonesAsOfTheErasure`.
