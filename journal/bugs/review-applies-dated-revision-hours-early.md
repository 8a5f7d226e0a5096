# A review applies a dated revision hours early

The tester of visits, a model, found it. In an uploaded recording whose tracker slept, one late position cut visits of 4 h 18 min to 10 minutes, as `expired`.

**Cause.** The review played the recording on a clock that was shifted to its arrival. Every dated revision was then due at the first long silence.

**Fix.** `Timetable` plays a recording at its own times. Only the pauses between uploads, and the silence after the last, run as the live engine saw them.

**Test.** `ReviewsKeepRightVisitsTest.aDatedRevisionWaitsForItsDateInARecordingThatSleeps`.

At first the jump to the cluster's clock after the last position started a sweep for each date that it skipped. The seeded stories showed that.
