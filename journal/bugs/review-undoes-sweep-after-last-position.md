# A review undid what a sweep had rightly done after the last position

The developer, a model, found it once `TwinsTest` had trackers that send in batches. A job zone began just after the last position, the engine opened a stay, and a review removed it.

**Cause.** The review's clock stayed behind ours by the last position's delay, so it had not reached the date. In other stories its engine still awaited an edit, and nothing started another review when that wait ended.

**Fix.** The run goes on to our present, and ends a wait for an edit that the live engine no longer has. While the live engine has one, a review leaves the time after the last position alone.
A recording's held positions are judged before its pause, since they would else date an edit by our clock.

**Test.** Stories 671, 1013, 10,001 and 10,494 of `TwinsTest`, which all failed before.
