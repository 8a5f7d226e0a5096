# A line of labels or units under a CSV header is taken for a new header
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `device,time,lat,lon` above `Fahrzeug,Zeit,Latitude,Longitude` got the whole file refused. With `--device`, all rows were saved for that device. 0.2.0 was right.
- **Cause:** The fix for [second headers](files-comments-and-second-headers.md) followed any line that names a latitude and a longitude.
- **Fix:** `HeaderRule` takes a line straight under a header for labels if it moves neither the place nor a name, and cannot take the header's part. It is then a malformed row, for positions and zones.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JoinedInputTest.labelsUnderAHeaderCostOnlyTheirLines` and `labelsUnderAHeaderOfZonesAreABadZone`, which fail without the fix. The script is right afterwards.
