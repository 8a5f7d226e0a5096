# Ids may hold DEL and the C1 control characters (open)
- **Found by:** the tester of the guards and limits, a model, as a lead.
- **How it showed:** The manual allows no control character in an id, and U+007F to U+009F are accepted.
- **Cause:** `Ids.check` refuses only those below a space.
- **Fix:** None. Refusing them would silence every live device that has such an id, as UTF-8 that was once read as Latin-1 often does, and a tracker's refused position is lost. Replicas also check stored rows by this rule. A fix must refuse only devices that are new, which only their shard knows.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.anIdHoldsNoControlCharacter`, marked as a known bug.
