# The console recomputed devices that its form did not name
- **Found by:** a tester of the console, a model, in Chromium.
- **How it showed:** With one truck typed into the form, "Recompute these days" changed the visits of others.
- **Cause:** The button went by the last Show, and dropped the tag.
- **Fix:** It reads the form. It refuses a tag or a least dwell, which a recomputation cannot go by.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.aRecomputationTakesWhatTheFormHoldsNow`.
