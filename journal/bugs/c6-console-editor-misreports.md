# The console misreports the clock, and a save that landed
- **Found by:** the tester of the console, a model.
- **How it showed:** After a cancelled prompt the menu said UTC while times stayed local. A save sent again after its answer was lost was told of a conflict.
- **Cause:** The menu was not put back, and the two tries had nothing in common.
- **Fix:** The menu follows the clock in use. An editor's saves carry one `Idempotency-Key`.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.theEditorSaysWhatReallyHappened`, which fails without the fix.
