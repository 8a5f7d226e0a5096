# A property that is accepted cannot be read back, and stops tag-filtered sinks
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** A CSV column with a name of 60,000 characters stopped a sink for good, and visits by tag got 500.
- **Cause:** Stored properties were parsed with Jackson's default limits, which CSV and KML do not pass through.
- **Fix:** `KeptProperties` reads them with no such limits, for tags and for search.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OddPropertiesTest.tagsAreFoundBesideAnyNameOrNumber`. The script is right afterwards.
