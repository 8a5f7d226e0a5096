# One broken row in a bundle sent all later vans' rows to `default`
- **Found by:** a tester of the fixes to wrappers, a model.
- **How it showed:** A bundle had a line end after each row, so that its inner wrappers began and ended on rows' lines. One row of the first van lacked a value. The answer was 200, and the other four vans' 40 rows were saved for `default`.
- **Cause:** After a broken row, the parser began anew within one wrapper, however many were open. So the inner one's end was taken for the outer one's.
- **Fix:** It begins within as many as are open. Where it is unclear whether the inner one has ended, the reading ends with an error. The script now saves all 49 sound rows for `acme`.
- **Wrong guesses:** Resuming at the right depth was not enough. The broken line may hold the inner wrapper's end, and the first line of such a bundle was not known for the start of a wrapper.
- **Cost:** With one of 15 rows broken in turn, 8 texts now end with an error, which over HTTP refuses the whole body. Six of those gave rows to the wrong owner before, and two were read rightly.
- **Test:** `MisreadTest.aBrokenRowInABundleGivesNoLaterRowToTheTopic`. Ten of its 15 texts gave rows to the topic before the fix.
