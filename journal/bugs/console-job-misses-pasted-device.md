# A job made in the console missed a device whose id was pasted
- **Found by:** the tester of the fixes to the clients, a model.
- **How it showed:** A plate with a no-break space was pasted into "Only these devices", and its positions came in a file. The job raised nothing.
- **Cause:** The file's id was [respelled](job-zone-misses-look-alike-device.md). The form sent a JSON array, which is taken letter for letter.
- **Fix:** Devices that come as text count as typed, in JSON too, and are saved in both spellings. The form sends an edited list as text, so the rule of spelling is not written again in JavaScript.
- **Wrong guesses:** None.
- **Cost:** Such a job lists two ids that look the same.
- **Test:** `OnlyDevicesTest.devicesGivenAsTextInJsonWereTyped` and `ConsoleIT.aJobsFormShowsTheEndBehindAPendingShapeAndFindsAPastedDevice`.
