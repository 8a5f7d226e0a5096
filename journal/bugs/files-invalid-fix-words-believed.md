# A fix that its file marks `f`, `N`, `V`, `NO FIX` or `none` is believed
- **Found by:** the tester of files and zones, a model.
- **How it showed:** A parked van got a false exit and enter.
- **Cause:** Two words and zero meant invalid, and GPX's `fix` was not read.
- **Fix:** The words of databases, NMEA, loggers and spreadsheets count, and so does `fix`.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aFixThatIsMarkedInvalidIsNotBelieved`, which fails without the fix.
