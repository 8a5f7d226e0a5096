# A device that awaited a look-up showed no such wait, and failed the audit now and then
- **Found by:** the developer of the order stage, a model, in two of three audits with slow syncs.
- **How it showed:** `never_stale` failed. A strict device with a sound counter had acknowledged positions that were not judged. Its status counted them as held, and gave no wait for them.
- **Cause:** The audit sends differing copies. One of a device's first position may begin a new count, so it is looked up in the saved track, and later positions queue behind it. The manual says so, but the status did not, and the check took every position in order to be judged once it is acknowledged. A look-up usually ends before the next position comes, so this needed a slow cluster.
- **Fix:** The status has the wait `look_up`. The check accepts positions that are not judged only if the device was sent a differing copy, and the answer names that wait and counts them as held.
- **Wrong guesses:** The operator's allowance of work, which would have shown as `turn`.
- **Cost:** None.
- **Test:** `VettingTest.positionsThatAwaitALookUpSaySo`, which fails without the fix. `tamper` plants both wrong excuses.
