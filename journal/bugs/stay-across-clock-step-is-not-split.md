# A stay across a step of the clock is not split

This is open. The developer, a model, found it in a test. Late positions show an absence from a stay during which, later on, the clock was set forward. The stay is left whole, and the stretch is named as unjudged.

**Cause.** The engine moved the stay's start with the clock. Its published start is by the new clock and the late positions are by the old one, so `Splice.clearOfFault` leaves it alone.

A fix would have to know the step, and move the start of the last part by it. That has not been tried.

**Test.** `ReviewsKeepRightVisitsTest.aStayIsSplitThoughItsStartHasMovedWithTheClock`, marked as a known bug.
