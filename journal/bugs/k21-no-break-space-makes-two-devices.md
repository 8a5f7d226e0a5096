# An id with a no-break space is one device in a file, and another in a message
- **Found by:** the author of the audit, a model.
- **How it showed:** A device that first came in a CSV file, and then in JSON with the same id, became two.
- **Cause:** A file's ids get their usual spelling unless the device exists. A program's ids are exact.
- **Fix:** None. Three things are wanted: a file's two spellings are one device, a program's two spellings are two, and one spelling is the same device in both. No rule gives all three. Two were tried. One keeps a new id as the file has it unless the usual spelling is known: a file that has both then makes two devices, and so does a space that a spreadsheet changed, followed by the tracker's plain one. The other respells programs' ids: it merges devices that a program tells apart, and moves stored ones to new ids unless each such message waits for a look-up on another shard. Each passes this bug's test and fails `PositionReaderTest.idsThatLookTheSameAreOneDeviceInAFileButNotInAMessage`.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `PositionReaderTest.anIdWithANoBreakSpaceIsOneDeviceInAFileAndInAMessage`, which is expected to fail.
- **In 0.4.0:** Each respelled id gets a warning that spells out its code points, and `--exact-ids` keeps it. The test is `PositionReaderTest.aNewIdIsRespelledWithAWarningUnlessIdsAreExact`.
