# A save in the console changes the zone's own numbers
- **Found by:** the tester of the console, a model.
- **How it showed:** A rename turned `1234567890123456789` into `1234567890123456800`, and dropped a past `effective_at`.
- **Cause:** The zone went through JavaScript numbers, and the date was dropped at every edit.
- **Fix:** A save starts from the stored revision with its numbers verbatim, and changes only the fields that were edited. The date goes only if the shape or a rule changed.
- **Wrong guesses:** None.
- **Cost:** One more request for each save. Editing needs a browser with `JSON.rawJSON`.
- **Test:** `ConsoleIT.aSaveChangesOnlyWhatWasEdited`, which fails without the fix.
