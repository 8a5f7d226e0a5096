# The export of a device whose id has blanks at an end reads back as another device
- **Found by:** the tester of clients and connectors, a model.
- **How it showed:** `replay` gave other alert ids, and sending the export again made a second device.
- **Cause:** Ids from programs are now kept exactly, and every cell of a file is trimmed.
- **Fix:** An export quotes an id that a reader would trim or respell. Under the export's own header, a quoted id is exact.
- **Wrong guesses:** Taking every id under that header as exact. `variants` showed that a no-break space typed into an export then made a second device.
- **Cost:** None known.
- **Test:** `PositionReaderTest.anExportKeepsIdsThatAnotherFileWouldTidy`, which fails without the fix.
