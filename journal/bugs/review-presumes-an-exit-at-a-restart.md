# A review presumes an exit where a recording's counter restarts

This is still open.

- **Found by:** the developer of the order, a model, in one of 13 audits, with seed 101.
- **How it showed:** A noisy recording with steps of 10 s stood near a zone's edge, and then its counter restarted. Live, the stay ended when the truck drove off, after 200 s. A differing copy started a review, which changed that to a presumed exit after 40 s, as `replay` has it.
- **Cause:** The guess is that the restart's three positions are held for 30 s of the track's own clock, which counts as a silence. Live, they came at once.
- **Fix:** None has been tried.
- **Test:** None yet.
