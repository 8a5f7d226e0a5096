# CSV rows whose id begins `# ` were dropped
- **Found by:** a tester, a model, as a lead.
- **How it showed:** The rows of the device `# 7` were neither saved nor listed. Release 0.2.0 saved them.
- **Cause:** [Such a line is a comment](files-comments-and-second-headers.md), whatever it holds.
- **Fix:** If the first column is the device and the line gives a place, it is a row in a tracker's or a queue's message. In a file it is a row if the cluster knows a device of that id.
- **Still open:** For a new device or a zone in a file, `# 7,1,52,21` is also what commenting out a row of `7` gives, so no rule can read both rightly. It stays a comment, and a warning gives the line and says to quote the id.
- **Wrong guesses:** None.
- **Cost:** One look-up for each id that a file comments out. A row that is commented out in a message is saved, as in 0.2.0.
- **Test:** `JoinedInputTest.aRowIsNoCommentIfAProgramSentItOrItsDeviceIsKnown`, which fails without the fix, and `aRowThatIsTakenForACommentGetsAWarning`. `aNewDevicesIdMayBeginLikeAComment` is expected to fail.
- **In 0.4.0:** Such a line is a malformed row, or a bad zone, so neither reading is silent. `--exact-ids` makes it a row. The cost is that a file with a row commented out now exits 1, and a file of zones needs `--skip-invalid`. The test is `JoinedInputTest.aRowThatMayBeACommentIsNeitherSavedNorDroppedUnseen`.
