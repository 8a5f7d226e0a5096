# gpsd's reports of other ships were listed as malformed
- **Found by:** a model that checked our assumptions about outside programs.
- **How it showed:** By reading: a boat's stream has `AIS` reports, with a `lat` of their own.
- **Cause:** `Gpsd` did not know the classes `AIS`, `ERROR` and `POLL`.
- **Fix:** They are passed over. An `AIS` with a place must also have a port or `scaled`, since a fleet may have a class of that name.
- **Wrong guesses:** None.
- **Cost:** None known. No real gpsd ran.
- **Test:** `OverlookedTest.gpsdsReportsOfOtherShipsArePassedOver`.
