# A copy with no epoch was taken for another boot

- **Found by:** a reader of the engine's fixes, a model, by reading.
- **How it showed:** A position came again with no `epoch` and a place a metre off. A recomputation named its time as unjudged, for a fault of the clock.
- **Cause:** [The fix for boots that share their times](review-removes-visits-of-later-boots.md) compared epochs for equality, though a missing one matches any.
- **Fix:** Both rows must state their epochs.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ReviewsKeepRightVisitsTest.aRoundedCopyWithNoEpochIsOfNoOtherBoot`, which fails without the fix.
