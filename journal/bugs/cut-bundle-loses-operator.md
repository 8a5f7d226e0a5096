# A bundle of wrappers whose end was cut off lost its operator
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A file had twenty wrappers of many lines within one that named the operator, with no indent, and lacked its last 20 bytes. All 199 sound rows were saved for `default`.
- **Cause:** An outer wrapper with no end was taken to be cut just before its first inner one.
- **Fix:** Such a text is judged [as a pipe is](small-nested-wrapper-loses-operator.md), by what follows each inner wrapper. If nothing does, the inner one lies outside only if the outer had plain rows.
- **Wrong guesses:** The first fix took an inner wrapper that is cut too for the outer's, even among plain rows, so the second of two cut batches got the first one's operator. It ended a file at a batch of over 1 MiB after a cut one. It also searched the rest of the text again for each wrapper that never ends. A tester, a model, showed all three. One body of 1 MB held up another operator for 30 s, and now does for 1 s on one core.
- **Cost:** Once 16 MiB of a text have been searched twice, it is no longer searched. A pipe may then end with an error at a wrapper that is not indented.
- **Test:** `MisreadTest.aBundleThatIsCutAnywhereGivesNoRowToTheTopic`. `aBatchAfterACutOneIsItsOwnThoughItIsCutTooOrIsLong` and `theTextIsNotSearchedAgainForEachOfManyWrappersThatNeverEnd` fail with the first fix.
