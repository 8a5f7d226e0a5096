# A message with a `positions` array lost its own fix
- **Found by:** the tester of the clients and connectors, a model, as a lead.
- **How it showed:** `{"seq": 2, "lat": 1, "lon": 2, "positions": [...]}` saved only the array, and listed nothing.
- **Cause:** A wrapper kept only its operator, device and epoch.
- **Fix:** It keeps all its fields, and is a row at its end if it has a place. With no time or number it is malformed.
- **Wrong guesses:** My first fix gave that row an `epoch` that was the time of sending.
- **Cost:** A wrapper whose `lat` and `lon` mean something else now gives a row, or a malformed one.
- **Test:** `OverlookedTest.aMessagesOwnFixIsSavedWithThoseThatItWraps`.
