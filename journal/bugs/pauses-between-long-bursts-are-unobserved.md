# Open: with no `seq`, the pauses between long or uneven bursts count as unobserved

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** Five positions a second apart, every 20 s, made 80% of a stay unobserved, although none was lost. Alerts and `dwell_s` are right.
- **Cause:** `Unobserved.isGap` sees the last four intervals, which all lie within the burst. One such pause cannot be told from a loss, but the same pause after every burst can. [The earlier options](../speeds-and-steps-that-mislead.md) all keep to those four.
- **Fix:** A gap of four beats or more is a pause if the one before was too, and both followed the same number of positions. The 32 bits of missed numbers hold that history, since a device with no `seq` has no other use for them. **Still open:** bursts of over 11, which those bits cannot hold twice, bursts of uneven size, and pauses of under four beats.
- **Not tried:** Keeping the last pauses among a device's extras, which costs about 400 bytes for each such device that ever has a gap. The word of traits is full.
- **Test:** `UnobservedTest.soAreThePausesBetweenLongBursts` and `BurstsTest`, which fail without the fix. `andThoseOfStillLongerBurstsOrOfAFewBeats` shows what is open.
