# The exit of a backdated delete has the tags of a later revision

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** One customer's sink got only the enter, and another's only the exit.
- **Cause:** The revision that a deletion ended was looked for at the time of the edit, if that was later than its date.
- **Fix:** It is looked for at the deletion's date, or at the device's last moment inside if that is later.
- **Wrong guesses:** The date alone is not enough: a truck may have entered under the later revision before the delete was saved.
- **Cost:** None known.
- **Test:** `ZoneTagsTest.aBackdatedDeletionHasTheTagsThatTheDeviceLastMet`. The script then gave one sink both alerts.
