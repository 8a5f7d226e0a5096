# Sound KMZ, KML and GeoJSON files that 0.2.0 read are refused
- **Found by:** the tester of the ways in, a model.
- **How it showed:** A 400 for a KMZ that was written to a stream with a stored icon or a folder, or that holds a large overlay or a file of styles; for XML padded with zeros or Ctrl-Z; and for a `crs` named `WGS84`. A layer in another encoding than the first was garbled.
- **Cause:** The fixes that read every layer and joined document went through the whole archive from its start, joined the layers as bytes, and read on after the root element.
- **Fix:** `KmzLayers` goes by the archive's directory, unpacks only KML, and decodes each layer by itself. Padding may follow a document.
- **Wrong guesses:** None.
- **Cost:** A KMZ takes a temporary file of its own size. One that is cut off before its directory is refused.
- **Test:** `JoinedInputTest.whatElseAKmzHoldsIsPassedOver`, the four after it and `aCrsMayBeCalledWgs84`, which fail without the fix. The script is right afterwards.
