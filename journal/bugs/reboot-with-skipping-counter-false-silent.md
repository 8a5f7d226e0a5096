# A reboot with a skipping counter gives a false silent

The tester of the order fixes, a model, found this regression of [an earlier fix](clock-set-back-in-a-pause-stays-silent.md). A tracker whose counter skips reboots with its clock five minutes back, and is called silent while it reports. Release 0.4.0 raises nothing.

The cause is in `OtherClock.signOf`, and has not been traced further. No fix has been tried. The earlier fix stays, because it ends more false silences among generated trips than it adds.

`WrongClockSilenceTest.norIfItGoesBackAsACounterThatSkipsRestarts` is expected to fail.
