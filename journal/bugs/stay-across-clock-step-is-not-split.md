# A stay across a step of the clock was not split

The developer, a model, found it in a test. Late positions showed an absence from a stay during which, later on, the clock was set forward. The stay was left whole, and the stretch was named as unjudged.

**Cause.** The engine had moved the stay's start with the clock. Its published start was by the new clock and the late positions were by the old one, so no joint fitted.

**Fix.** `ReviewAcrossFaults` plays the track twice in order of arrival, so that the engine meets the fault by itself. One run has the late positions in their gaps. Their difference is published if the other run gives just the published visits.

**Test.** `ReviewsKeepRightVisitsTest.aStayIsSplitThoughItsStartHasMovedWithTheClock`, which was an expected failure.

**Cost.** Such a review reads the track up to the present, and judges it twice more. It still gives up in a recomputed period, or if it would change which zones the device is in.
