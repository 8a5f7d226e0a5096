# Ids may hold DEL and the C1 control characters
- **Found by:** the tester of the guards and limits, a model, as a lead.
- **How it showed:** The manual allows no control character in an id, and U+007F to U+009F are accepted.
- **Cause:** `Ids.check` refuses only those below a space.
- **Fix:** None. Refusing them in `Ids.check` was tried, on a folder in which 0.2.0 had stored such a device and such a zone. The device's next OsmAnd fix got 200 and was dropped, asking for the device got 400, and so did the export of all the operator's zones. That is worse than the bug, and UTF-8 that was once read as Latin-1 often gives such ids. Refusing only new devices was not built. Only their shard knows them, and it refuses whole batches, so one bad id would stop the other rows of an MQTT connection or a Kafka partition. A new tracker with such an id would still lose every fix.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.anIdHoldsNoControlCharacter`, marked as a known bug.
- **In 0.4.0:** The manual now says what is true: no character below U+0020. The test is `OverlookedTest.anIdHoldsNoCharacterBelowASpace`.
