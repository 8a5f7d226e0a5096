# A comment that holds the separator is a row, and a second header's order is not followed
- **Found by:** the tester of files and zones, a model.
- **How it showed:** A zone that was commented out raised alerts. Rows under `lon,lat` were saved with the two swapped.
- **Cause:** A comment had to be one field, and a header had to equal the first.
- **Fix:** A line that starts with `# ` is a comment, and `CsvWriter` quotes such a value. A line that would pass for a header is one, for positions and zones.
- **Wrong guesses:** None.
- **Cost:** An id that starts with `# ` [must be quoted](csv-id-taken-for-comment.md) in the first column.
- **Test:** `JoinedInputTest.aCommentMayHoldSeparatorsAndQuotes` and `aSecondHeaderIsFollowed`, which fails without the fix.
