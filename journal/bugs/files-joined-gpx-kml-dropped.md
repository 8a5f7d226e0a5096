# All that follows the first GPX or KML document is dropped
- **Found by:** the tester of files and zones, a model.
- **How it showed:** `cat monday.gpx tuesday.gpx | waypost send -` saved one day, and exited 0.
- **Cause:** The readers stopped when the root element closed.
- **Fix:** `Xml.next` reads each document to its end, refusing what is neither blank nor a comment, and begins the next. `XmlDocument` keeps the parser from reading ahead into it.
- **Wrong guesses:** None.
- **Cost:** XML is scanned once more before it is parsed. Not measured.
- **Test:** `JoinedInputTest.everyGpxDocumentIsRead` and `everyKmlDocumentIsRead`, which fails without the fix.
