# Of a KMZ only the first entry is read
- **Found by:** the tester of files and zones, a model.
- **How it showed:** The zones of a second KML file in the archive were missing, and an archive whose icon came first was refused.
- **Cause:** `TextInput` looked at the first entry only.
- **Fix:** `KmzLayers` reads every KML file of the archive in turn. A link to a map outside the archive is still passed over in silence if the file has Placemarks of its own.
- **Wrong guesses:** None.
- **Cost:** Images are unpacked in order to be passed over, up to 32 MiB more than their packed size.
- **Test:** `JoinedInputTest.soIsEveryLayerOfAKmz`, which fails without the fix.
