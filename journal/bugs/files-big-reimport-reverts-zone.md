# Importing a history of over 30 MiB again puts a zone back to its first shape
- **Found by:** the tester of files and zones, a model.
- **How it showed:** `1 changed`, and a false exit for a parked van.
- **Cause:** `ZoneUpload` cut requests by size alone, so a zone's first state came by itself and passed for news.
- **Fix:** The command reads the whole file first, and sends all states of a zone in one request. If they fit none and the zone exists, it sends only those that stand.
- **Wrong guesses:** None.
- **Cost:** Reading and sending no longer overlap. A large import needs a temporary file of its size as GeoJSON, and 35 bytes of memory for each zone.
- **Test:** `ZoneUploadTest.allStatesOfAZoneTravelTogetherHoweverFarApartTheyLie` and `aHistoryThatFitsNoRequestPutsNoOldShapeOfAStoredZoneInForce`. The script is right afterwards.
