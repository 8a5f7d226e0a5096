# A recording that went on after its retirement met today's zones

The developer, a model, found it in stories 1033, 1247, 1285 and 1336 of `TwinsTest`. The rest of the recording missed its job zones, and met redrawn zones hours before their dates.

**Cause.** A retirement moved the device's view on to our clock, so that a backlog could meet no older revision. For a recording that is days ahead.

**Fix.** From rules 5 on, only a device that keeps our time has its view moved.

**Test.** Stories 1033 and 1247, which failed before, and `RecomputingAsLiveTest.aRecordingThatGoesOnAfterItsRetirementMeetsTheZonesOfItsTime`.

The first guess was a reclassification between two uploads. The first fix mended only `Retirement`, though `Device.unplace` did the same for any device with pins.
