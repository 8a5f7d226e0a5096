# A visit is not amended if the truck had no fix just before the outage
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a stay of 915 s was billed as 2,400 s.
- **Cause:** the twin took the unusable positions, which it never saw, for a second outage.
- **Fix:** under rules V3 it starts at the last position before the outage, usable or not.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.unusablePositionsBeforeTheOutageDoNotBlockItsAmendment`, which fails without the fix. The script then saw the right outcome.
