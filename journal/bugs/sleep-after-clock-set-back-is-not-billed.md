# A sleep after a clock was set back was not billed

The tester of the order fixes, a model, found this regression of [an earlier fix](clock-briefly-behind-adds-dwell.md). A recording's clock went back an hour, and the van later slept for 58 minutes. A stay of 3,650 s was billed as 70 s.

The sleep was taken for the undoing of the step, since the new clock had yet to make up the hour. For a device that is not live, that now holds only within twelve intervals of the step.

`BriefClockTest.aRecordingKeepsASleepThatIsAsLongAsAnEarlierStepBack` fails without the fix.
