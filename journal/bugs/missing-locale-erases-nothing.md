# An erasure took nothing if the locale was not installed

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With `LANG=de_DE.UTF-8` on a machine without it, an erasure of `LÖ-CD456` was reported as done, and all its positions stayed.
- **Cause:** Java falls back to ASCII if any part of the locale is missing, and replaces other bytes. The launcher looked only at the locale's name.
- **Fix:** The launcher asks `locale`, and uses UTF-8 if that complains or says ASCII. Every command refuses an argument that could not be decoded.
- **Wrong guesses:** None.
- **Cost:** One more short process at each start.
- **Test:** `ArchiveIT.takesNamesAndDurationsAsTypedWithoutALocale`. Its two new locales were seen to garble a name by hand, on the earlier launcher.
