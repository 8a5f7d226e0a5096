# Sorting a file in which two zones share a name moves one to the other's place
- **Found by:** the tester of files and zones, a model.
- **How it showed:** `2 changed`, three zones, and false alerts for parked vans.
- **Cause:** The bare name went to whichever row came first.
- **Fix:** A node matches such rows with the stored zones (`NamedZones`): by shape, else by place, and it refuses if that is not plain. `zones import` tells it which ids were made of names. Stored ids stay as they are.
- **Wrong guesses:** None.
- **Cost:** `replay` has no stored zones, so it still gives the bare name to the first row.
- **Test:** `ZonesIT.zonesThatShareANameKeepTheirIdsInAnyOrder`. The script is right afterwards.
