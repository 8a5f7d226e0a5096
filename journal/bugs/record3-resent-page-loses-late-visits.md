# A page of a late backlog that was sent twice lost a visit
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a shuttle's backlog came in four pages, newest first, with one page twice. Its first call at the dock was never logged.
- **Cause:** copies counted towards a whole backlog, so it was read with a page missing. Later visits were logged, and no earlier one to that zone may follow them. The reference model counted copies too.
- **Fix:** under rules V3 a backlog that seems whole has its copies dropped and is counted. If it is short, it waits on.
- **Wrong guesses:** None.
- **Cost:** one more pass over each late backlog. So that copies cannot make that quadratic, one of over 4,096 positions with very few copies is not counted again, and is read 60 s after it stops.
- **Test:** `LateBacklogTest.aPageThatIsSentAgainDoesNotMakeABacklogSeemWhole`, which fails without the fix.
