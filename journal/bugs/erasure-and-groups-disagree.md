# A repeated erasure ungrouped a device, and a restored one did not

- **Found by:** a model that tested 0.6.0.
- **How it showed:** A second try with the same `Idempotency-Key` took the device out of groups that it had joined since. An erasure from `--erasures`, or one that a rejoining node repeated, left it in its groups.
- **Cause:** Only the request took a device out, and before it looked whether the order existed.
- **Fix:** [The rule for groups](../state-against-duties.md#the-rule-for-groups) has one step for all three ways, which does nothing once the order is in force.
- **Wrong guesses:** Holding restored orders back until their devices were taken out would have stopped them sharing entries, so the shard takes them out itself.
- **Cost:** One more read of the control group for each erasure.
- **Test:** `GroupsTest.aRepeatOfAnErasureLeavesTheGroupsThatItsDeviceHasJoinedSince` and `aRestoreTakesOutADeviceThatWasErasedSinceAndSuspendsKeys`; `LostErasuresTest.aRepeatedErasureTakesItsDeviceOutOfItsGroups`.
