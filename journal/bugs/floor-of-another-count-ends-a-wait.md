# A floor from another count ended a wait

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A van's counter wrapped or restarted in an outage. Its `floor` was truly the oldest number that it had yet to send, but the wait ended at once, and the backlog's alerts were lost.
- **Cause:** Floors were compared with the awaited numbers whichever count each was of, so 65,524 passed for higher than 12. Any floor on a later count also ended the wait for the earlier one.
- **Fix:** `Floors` drops a floor that may be of the count before its position's, and one of 1, which says nothing. A floor of the old count no longer reaches a gap of the new one.
- **Cost:** A restarted counter that has passed its old value, with a floor below its own position, gets the whole wait.
- **Test:** `SoundOrderTest.aFloorEndsNoWaitForAnotherCount`.
