# A row with no time stops an import

The tester of plain use, a model, found it. One such row made `send --history` save 0 of 19,999 sound rows, and name no line.

**Cause.** The node checked for times only after reading, and refused the whole request.

**Fix.** The reader knows that it reads history, and refuses that row by its line.

**Test.** `OldHistoryTest.aRowOfHistoryWithNoTimeIsRefusedAlone`.
