# A van that stops and goes in town learns a margin of 80 m
- **Found by:** a small input, written by a model.
- **How it showed:** exits came late, and after the next enter.
- **Cause:** two slow steps round a street corner were a sample of noise.
- **Fix:** under rules V3, a square turn that is well beyond the noise so far and leads away from where the device has been teaches nothing, if positions are 10 s or more apart.
- **Wrong guesses:** None.
- **Cost:** a poor receiver is learned a little more slowly.
- **Test:** the case of this name in `CasesTest`, which fails without the fix.
