# Open: with no `seq`, the pauses between long bursts count as unobserved

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** Five positions a second apart, every 20 s, make 80% of a stay unobserved, although none was lost. Alerts and `dwell_s` are right.
- **Cause:** `Unobserved.isGap` sees the last four intervals, which all lie within the burst. One such pause cannot be told from a loss, but the same pause after every burst can. [The earlier options](../speeds-and-steps-that-mislead.md) all keep to those four.
- **Not tried:** Remembering the last pause. The word of traits is full, and a review must learn the same from the positions that it reads.
- **Test:** `UnobservedTest.soAreThePausesBetweenLongBursts`.
