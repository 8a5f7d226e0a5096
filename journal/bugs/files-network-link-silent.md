# A KML network link beside Placemarks was passed over in silence
- **Found by:** a developer, a model, by reading.
- **How it showed:** The zones behind the link were missing, with no word.
- **Cause:** Links were looked at only if the file had no Placemark.
- **Fix:** Each link that does not lead to a layer of the same archive gets a warning. It is no error, as links often lead to images.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OverlookedTest.aLinkThatLeavesTheFileIsNamed`.
