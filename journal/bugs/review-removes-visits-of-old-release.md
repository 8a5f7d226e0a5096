# A review removes an old release's visits

The tester of the operator's tools, a model, found it. After an upgrade from 0.2.0, one late position removed 4 of 5 true visits.

**Cause.** That release noted only the second in which a row came, and the row was given the catalog of that second's start.

**Fix.** `SavedRow` gives such a row the edits of its whole second.

**Test.** `ReviewsKeepRightVisitsTest.aRowOfAnOldReleaseMeetsTheEditsOfItsSecond`.

This is still a guess. If the edit really came after the rows in that second, they now meet it too early.
