# A glitch at the end of an outage splits a late visit
- **Found by:** `IndifferenceTest`, run on new seeds by a model.
- **How it showed:** at seeds 1675, 2452, 3341 and 601579, one stop in a bay was billed as a late visit and a second one.
- **Cause:** the twin had no position after the first live one, so it believed that one for want of any other.
- **Fix:** under rules V3 an outage keeps the next four usable positions, and the twin rules by them. A backlog that is whole before they come is read again 60 s later. An enter at the second live position is amended too.
- **Wrong guesses:** None.
- **Cost:** about 50 more bytes for each remembered outage. The device itself still believes a jump that its outage left time for.
- **Test:** `LateBacklogTest.norIsOneAtTheEndOfTheOutage`, which fails without the fix.
