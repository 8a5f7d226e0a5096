# An erased visit comes back after a glitch

- **Found by:** the tester of the recorded runs, a model.
- **How it showed:** The last position before an erased period was a glitch. A recomputation put the first part of the erased visit back.
- **Cause:** With the later positions gone, the rerun believed the glitch, and saw an exit before the period.
- **Fix:** Unless the operator is strict, a visit that ends within 20 s of the last position and a minute of the period counts only if it is on record.
- **Wrong guesses:** None.
- **Cost:** Neither a review nor a recomputation adds a true visit that ends there.
- **Test:** `RecomputingTest.norIfTheLastPositionThatIsLeftIsAGlitch`, which fails without the fix.
