# A delete that is dated before a pending creation is forgotten
- **Found by:** a tester of the fixes to files and zones, a model.
- **How it showed:** The delete made no revision, so a zone that was then given an earlier start stayed past its date. Release 0.2.0 kept it.
- **Cause:** `ScheduleEdit` drops deletes of what does not exist at their date.
- **Fix:** It keeps one that ends its edit while a later shape is pending.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RepeatedImportTest.aDeleteThatIsDatedBeforeAPendingCreationIsKept`, which fails without the fix, and passes under the rules of 0.2.0.
