# A small step back of the clock hides in a gap

This is fixed in 0.7.0. A model found it with the grid of [what reviews name](../what-reviews-name.md), in 3 of 576 trips.

- **How it shows:** A live device that reports once a minute has its clock set back by 150 s, within a gap of one or three positions that come late. An enter ends up one to three positions out, and nothing is named.
- **Cause:** The positions on either side of the gap can still be in order of time, so the review finds no fault and sorts the late ones by their times.
- **What failed:** Calling it a fault if our clock puts a position in a gap while its own time lies outside. That made all three right, and passed every test of reviews and three recorded runs. But a sound backlog that comes a minute behind, at nearly its own pace, also passes for a clock that went back. In seed 1023 of the engine's stories that ended a review, and a wrong presumed exit stayed. Sound input comes first, so it was taken out.
- **Fix:** That same rule, now that [a suspicion needs a contradiction](reviews-blame-sound-clocks.md). A slow backlog has none, and here the live positions on the two sides are at different distances from our clock.
- **Test:** `GivingUpTest.thoseWhoseGapHidesTheStepAreNamedOrRight`, and `aBacklogThatComesSlowlyIsNoStep` for the other side.
