# Under a wrapper's `device`, a row's `"unit": "km/h"` becomes the device
- **Found by:** the tester of the ways in, a model.
- **How it showed:** Two vans that posted `{"device": ..., "positions": [...]}` became one device called `km/h`.
- **Cause:** [Vague names](inputs-unit-member-replaces-device.md) were ignored only where a flag, topic or key gave the device.
- **Fix:** They are also ignored under a wrapper's device, unless that has a vague name too. A device that comes after such rows is refused, as it is after rows with none.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.aVagueNameDoesNotReplaceAWrappersDevice`, which fails without the fix. The script is right afterwards.
