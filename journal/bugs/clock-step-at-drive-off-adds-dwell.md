# A clock step at drive-off adds dwell

The tester of the order fixes, a model, found it, and release 0.4.0 has it too. A live tracker that reports seldom while parked has its clock set as it drives off. Up to three parked intervals are added to its open stays.

The estimate in `Timeline.settleTime` is not bounded by our clock, and a leap is measured in parked intervals. No fix has been tried.

`BriefClockTest.aStepBackAsItDrivesOffAddsNoParkedIntervals` is expected to fail.
