# An erasure deletes other operators' malformed messages

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** One operator erased its device `2`, and items of another left the administrator's list.
- **Cause:** An item of the admin key went if its text contained the id anywhere.
- **Fix:** It goes only if it has the id as a whole word, and may be that operator's: it was sent for it, names it, or was cut short before any name.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `MalformedListTest.anErasureTakesOnlyThoseOfTheAdminKeyThatMayBeItsDevices`, which failed without the fix.
