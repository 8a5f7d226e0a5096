# After a retirement, a late backlog takes a pair back to an older revision
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** a late visit under revision 1 after a presumed one under revision 2.
- **Cause:** retiring dropped the pins that bar such a visit, and the twin started from no revision at all.
- **Fix:** under rules V3 the twin starts from the device's own view, and no late visit may begin before a retirement that an edit had got ahead of.
- **Wrong guesses:** None.
- **Cost:** such a device gets no late visits from before its retirement, in any zone.
- **Test:** `RetirementTest.aLateBacklogTakesNoPairBackToBeforeAnEditThatHadReachedIt`, which fails without the fix. The script then saw the right outcome.
