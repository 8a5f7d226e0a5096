# A bundle of wrappers whose end was cut off lost its operator
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A file had twenty wrappers of many lines within one that named the operator, with no indent, and lacked its last 20 bytes. All 199 sound rows were saved for `default`.
- **Cause:** An outer wrapper with no end was taken to be cut just before its first inner one.
- **Fix:** Such a text is judged [as a pipe is](small-nested-wrapper-loses-operator.md), by what follows each inner wrapper. If the text ends within the inner one, one cut explains both. If it ends just after it, the inner one lies outside only if the outer had plain rows.
- **Wrong guesses:** None.
- **Cost:** In a pretty-printed text, the reading ends at a wrapper that follows a cut one. It used to end just after it.
- **Test:** `MisreadTest.aBundleThatIsCutAnywhereGivesNoRowToTheTopic`.
