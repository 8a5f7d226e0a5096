# A good position is dropped because an unusable one has its time
- **Found by:** a small input, written by a model.
- **How it showed:** a whole visit was missed.
- **Cause:** with no `seq` the time is the sequence, and the unusable position took that place.
- **Fix:** under rules V3 it takes none. See [the cold start](rules-cold-start-wipes-dwell.md).
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** the case of this name in `CasesTest`, which fails without the fix.
