# The banner says that positions still flow when they do not, and its time goes back
- **Found by:** the tester of the console, a model.
- **How it showed:** Two of three nodes were dead.
- **Cause:** The catalog's refusal claimed what it cannot know. The banner showed the last update of whichever failing part was oldest.
- **Fix:** The refusal speaks of the catalog alone, and the time never goes back while the banner stands.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.theBannersTimeNeverGoesBack`, which fails without the fix, and a line in `nothingPassesForLiveWhileItsNodeIsGone`.
