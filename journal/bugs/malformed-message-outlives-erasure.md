# A long malformed message outlives an erasure

- **Found by:** a tester of this change, a model.
- **How it showed:** The van's place stayed in the administrator's list, since its id stood beyond the 400 characters that are kept.
- **Cause:** The fix that spares other operators' messages required the id to be in the text.
- **Fix:** A message that was cut goes too, if it may be that operator's.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `MalformedListTest.anErasureTakesAMessageThatWasCutBeforeItsDevice`, which fails without the fix.
