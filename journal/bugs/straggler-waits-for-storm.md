# One old straggler made a live device wait until a storm had drained
- **Found by:** a model, looking for the alerts of `bench all` that take minutes. The bench leaves the storm's own devices out of those figures, so [k18](k18-edit-waits-for-storm.md) could not be their cause.
- **How it showed:** [StormBystanders](../experiments/StormBystanders.java) plays the live gateways to two engines, and tells one that backlog is held up for 150 s. At scale 0.1, with 2 s of transit, 5 of 1.98M alerts came late. All were `presumed`, and four were the redraw's.
- **Cause:** any position over 30 s old marked its device as sending backlog. If it was the last to come, nothing was presumed of the device while any of its operator's backlog was held up. The wait for the rest of a small gap, after one straggler, also began again for as long.
- **Fix:** an old position that comes in a live batch leaves a live device live, if it is from the last minute that was heard of it or its successor would be live. A live device's small gap does not wait for backlog. The same run then had no late alert.
- **Cost:** if such a device's next positions are held up as backlog after all, it is presumed silent, as any other live device would be.
- **Test:** `EditTest.anOldStragglerDoesNotMakeAParkedDeviceWaitForAStorm` and the one after it; `StragglerTest.itsLateVisitDoesNotWaitForOtherDevicesBacklogs`.
