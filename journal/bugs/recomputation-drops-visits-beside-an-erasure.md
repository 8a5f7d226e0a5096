# A recomputation dropped visits beside an erasure without a word

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A zone was drawn late and the day recomputed. A visit that began with the first position after an erased period, or ended just before one, was not added, and nothing was named. That happened also to a van with no position in the period.
- **Cause:** Such a visit may have reached into the period, and only a published visit shows that it did not. A zone that is drawn late has none.
- **Fix:** If the counter goes straight on across the period, nothing was erased, and the visit is added. Otherwise the erased positions decide it, so it is named, with a cause of its own. That holds only for imports and for revisions that were saved after the positions had come, since any other visit was there to be erased.
- **Why it is not added:** A van that came at 14:00 and one that came at 11:00 leave the same track once the morning is erased. The second one's visit must stay erased.
- **Cost:** A node of 0.6.0 cannot read the new cause, so it is named only under rules 7. A visit that an earlier recomputation added, and that an erasure then took, is named by later ones too.
- **Not named:** The stay of a retired device that was last seen inside just before the period. No position shows an exit, so it counts as reaching into the period.
- **Test:** `BesideAnErasureTest`.
