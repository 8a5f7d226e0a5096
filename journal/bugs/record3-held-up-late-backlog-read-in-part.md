# A late backlog was read in part while we held up its rest
- **Found by:** the tester of clients' records, a model.
- **How it showed:** an operator's work was metered, and the second page of its shuttles' backlogs waited 121 s. Each lost two of four visits.
- **Cause:** the 60 s for which a late backlog may pause ran on while we refused backlog. The later visits were logged, and no earlier one may follow them.
- **Fix:** under rules V3 that wait starts again when the refusals end, as an open gap's does. A whole backlog is still read at once.
- **Wrong guesses:** None.
- **Cost:** a backlog that is never whole waits for as long as its operator's backlog is refused.
- **Test:** `LateBacklogTest.theWaitForItsRestStartsAgainIfWeHoldThatUp`, which fails without the fix.
