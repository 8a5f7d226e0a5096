# The console said several small things that were not so
- **Found by:** a tester of the console, a model, in Chromium.
- **How it showed:** A job's end was called a delete, and one's own unanswered save somebody else's. A pending revision undid a rename with no warning. A redraw's count gave way to a rename's, and "has no device" stayed after the device reported. Long badges were cut off, `.` broke the search, `lodz` missed `Łódź`, and the Cluster page had no operator.
- **Cause:** Each had its own, in the panel concerned.
- **Fix:** The words follow the facts, the editor warns of a pending revision, and the panel of a device keeps asking.
- **Wrong guesses:** None.
- **Cost:** After an unanswered save, later changes must still be made again.
- **Test:** `ConsoleIT.aPanelNoticesItsDeviceAndAJobsExitSaysThatItEnded`, `theEditorWarnsOfAPendingRevisionAndBlamesNobodyForItsOwnSave`, a line in the test of an awaited redraw, and the searches in `anImportedDeviceIsFoundAndTheQuestionNamesThePeriodToErase`. The badges and the Cluster page's operator have no test.
