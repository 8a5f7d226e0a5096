# A wrapper's `device` after its rows was too late for them
- **Found by:** the author of the fix to broken wrappers, a model.
- **How it showed:** `{"positions": [...], "device": "trailer"}` on a gateway's topic was acknowledged, and its rows were saved for the gateway. Release 0.2.0 did the same.
- **Cause:** Such a member [is refused](inputs-wrapper-operator-ignored.md), but a message's rows have been given out by then, and only a request takes them back.
- **Fix:** If a message has a wrapper and a member after an array, it is read once beforehand for those members (`LateMembers`).
- **Wrong guesses:** Letting every name of the device replace a topic's. The tester of this fix, a model, showed that a `plate` after the rows then split a tracker at the upgrade. Counting that member as malformed instead ended the message there, and lost the rows after its wrapper, as a second reader, a model, saw. It is passed over, as in 0.2.0, and the rows stay the topic's.
- **Cost:** Such a message is parsed twice. Under an operator's key, another `operator` after the rows is still only counted as malformed, and the rows are saved for the key's: it [may be a mobile network](wrappers-refused-whole.md).
- **Test:** `MisreadTest.aMessagesWrapperMayNameItsDeviceAfterItsRows`, which fails without the fix, and `aPlateAfterAMessagesRowsLeavesThemWithItsTopic`. `aVehicleAfterAMessagesRowsHoldsForThem` is expected to fail.
- **In 0.4.0:** Order no longer matters, for any name. Programs that sort their members put `vehicle` after `positions`, so requests and files look ahead too, by opening the text again; a scan for `],` spares the parser where nothing follows an array. Only a pipe still refuses. A tracker with a `plate` after its rows changes its id at the upgrade. The test is `MisreadTest.aWrappersMemberMeansTheSameBeforeAndAfterItsRows`.
