# A late backlog amends a presumed visit's exit to before its enter
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a zone was widened over a silent truck at 50 s. Its backlog showed an earlier pass, and the visit was amended to end at 34 s. Where an edit had ended a visit, the next was amended to overlap it.
- **Cause:** an amendment was matched by zone and type, and no times were compared.
- **Fix:** no exit is amended to before its enter, and no enter to before its pair's last presumed alert. An enter whose visit ended before the outage did is not amended.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.aVisitThatAnEditOpenedIsNotEndedByAnEarlierOne` and `noVisitIsAmendedToBeginBeforeOneThatAnEditEnded`, which fail without the fix.
