# A tracker with a random counter and clock was judged as late

- **Found by:** `NamedGuessTest`, in CI. No release had it.
- **How it showed:** Of 1,500 garbled positions, 1,256 were taken as late and raised 8 alerts. They should all be left out, and named as fitting nowhere.
- **Cause:** A look-up took a position to fill a gap in the count if all saved positions near its time agreed with its number. That also held where there were none.
- **Fix:** There must be at least one.
- **How it was found:** by switching the new rule off at one call site after another.
- **Test:** `NamedGuessTest`, unchanged.
