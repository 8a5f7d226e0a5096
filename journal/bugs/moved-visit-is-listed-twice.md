# A visit that a correction had moved into a period was listed twice

- **Found by:** the [recorded run](../recorded-runs-of-visits.md) of seed 7102, in which an erasure announced one visit's removal twice.
- **How it showed:** A stay was corrected while it was open, so its exit alert was void and its first version a correction. A second version ended 3 s later, just inside the period that was then erased. A list or total of such a period also had the visit twice.
- **Cause:** A read gathers the corrections of its period, and widens the period to where those visits first lay. The mark that voids the exit lay only in the wider period, so the exit and the correction both passed for the first version. Filters of 32 records usually let the mark through anyway.
- **Fix:** If the period widens, its corrections are gathered again.
- **Wrong guesses:** Two erasures of the device at once. The record has only one.
- **Cost:** Such a read goes through its corrections twice.
- **Test:** `MovedVisitTest`.
