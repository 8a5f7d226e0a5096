# One retried part of a backlog was judged late

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A gateway dealt a backlog out to three requests, and sent one again after 5 s. Of 90 enters, 20 were never logged.
- **Cause:** Any three missing rows between two that had come [counted as lost](../losses-in-a-backlog.md), though a third of the backlog was missing.
- **Fix:** They count as lost only if the positions on both sides came at one moment, and the held positions come to eight or more for each gap.
- **Wrong guess:** that the first condition was enough. Of two requests that share the rows in turn, each passes over every row of the other.
- **What failed:** Asking that one request had gone straight past them, with four for each gap. It held for any number of parts, but alerts then depended on where the log cut a request in two. CI's long simulation showed that on 2 of 500 seeds, and a disagreement with the reference model on 6.
  Recognising such a request beside the front, and after a row with no fix, ended the disagreement, but not the dependence.
- **What is left:** Over eight parts that come at one moment, but for one, still pass for losses. The order of arrival could tell, by the runs' turns. That was not tried.
- **Cost:** A row that is lost just between two requests holds up the rest for 60 s, as in 0.5.0. So does each loss of a backlog that comes one row at a time.
- **Test:** `SoundOrderTest.aBacklogInPartsKeepsTheOutagesWait`. `OrderTest` and the reference model had the shorter wait, and now have this one.
