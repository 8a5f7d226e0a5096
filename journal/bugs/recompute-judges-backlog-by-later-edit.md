# A recomputation judges a backlog by a later edit

The tester of visits, a model, found it. A backlog that came just after a live position lost its visit to a zone that was deleted during the outage.

**Cause.** Versions were followed in order of arrival, and could never fall.

**Fix.** `Timetable` follows them in the order of the track.

**Test.** `RecomputingAsLiveTest.aBacklogThatCameAfterALivePositionKeepsTheZonesOfItsTime`.

Whether a device had kept our time can lie outside the rows that were read. `Timekeeping` then searches its earlier rows, which costs reads.
