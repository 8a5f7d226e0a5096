# With no `seq`, the pauses between long or uneven bursts counted as unobserved

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** Five positions a second apart, every 20 s, made 80% of a stay unobserved, although none was lost. Alerts and `dwell_s` were right.
- **Cause:** `Unobserved.isGap` sees the last four intervals, which all lie within the burst. One such pause cannot be told from a loss, but a pause after every burst can.
- **The first fix was too narrow:** It kept the history as one bit for each beat, in the 32 bits of missed numbers, which a device with no `seq` has no other use for. Those held two equal bursts of up to 11.
- **Fix:** `Bursts` keeps counts in the same bits. A gap of two beats or more is a pause if it follows as many positions as the last, up to 1,022. Any gap is one once three have recurred, which a long one does if it comes within 64 positions. Single losses wear that habit off, and a silence or a long steady run ends it.
- **Other options:** Keeping the last pauses among a device's extras costs about 400 bytes for each such device that ever has a gap.
- **What cannot be decided:** The first one or two pauses count as losses, and a link that loses several positions at a time, again and again, passes for bursts. Silences of over a minute always count.
- **Test:** `UnobservedTest`, from `soAreThePausesBetweenLongBursts` on, and `BurstsTest`.
