# An exit has the properties of an erased operator's zone

- **Found by:** the tester of erasure, a model.
- **How it showed:** A new operator of an erased one's name deleted a zone that had yet to begin, but that a fast clock had met. The exit had the properties of the old operator's zone of that id.
- **Cause:** The search for the revision that a deletion ended went on past earlier deletions, and its history included erased zones.
- **Fix:** It stops at a deletion that was in force, and erased revisions are left out of the history.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ZoneTagsTest.aDeletionIsNeverDescribedByAnEarlierZoneOfItsId`. The script then gave the new zone's properties.
