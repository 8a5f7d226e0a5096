# Open: an id with a no-break space is one device in a file, and another in a message
- **Found by:** the author of the audit, a model.
- **How it showed:** A device that first came in a CSV file, and then in JSON with the same id, became two.
- **Cause:** A file's ids get their usual spelling unless the device exists. A program's ids are exact.
- **Fix:** None. Keeping a new id as the file has it would part the commoner pair: a space that a spreadsheet changed, and the tracker's plain one. Respelling programs' ids would move stored devices to new ids. A cure needs a look-up on another shard for each such id in a message, and was not built.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `PositionReaderTest.anIdWithANoBreakSpaceIsOneDeviceInAFileAndInAMessage`, which is expected to fail.
