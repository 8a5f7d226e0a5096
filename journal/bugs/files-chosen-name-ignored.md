# `--property name=title` was ignored if the file also had `name`
- **Found by:** the tester of files and zones, a model, as a lead.
- **How it showed:** The zone kept the file's `name`. With `--property tags=kind`, the file's own `tags` were lost.
- **Cause:** The chosen property was copied only into an empty place.
- **Fix:** It takes the place, and what stood there is kept as `own_name` or `own_tags`.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.aChosenNameOrTagsReplaceTheFilesOwnWhichAreKept`.
