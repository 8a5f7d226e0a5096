# A member such as `"unit": "km/h"` becomes the device
- **Found by:** the tester of the ways in, a model.
- **How it showed:** Two vans on their own MQTT topics became one device called `km/h`.
- **Cause:** Every name for a device outranked the topic, key or parameter.
- **Fix:** Where a device is given, the vague names are ignored. The names that the manual listed still win.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aVagueNameDoesNotReplaceTheDeviceThatIsGiven`, which fails without the fix.
