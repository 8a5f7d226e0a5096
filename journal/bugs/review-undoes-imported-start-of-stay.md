# A review undoes the imported start of a stay

The tester of visits, a model, found it. One late position cut a dwell of 42,180 s to 300 s.

**Cause.** The review read imports only four hours back, and took the first live position for the device's first.

**Fix.** Imported rows are part of the window, which widens for them as for any others.

**Test.** `ReviewsKeepRightVisitsTest.aStayKeepsItsStartInImportedHistory`.
