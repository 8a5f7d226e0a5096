# An erasure took a device's later time in a group

- **Found by:** a model that tested 0.6.0.
- **How it showed:** A tracker was erased, put in a group, raised alerts and was taken out. When the erasure ended late, or a restore opened it again, the group's feed and sinks lost those alerts. With large groups, 600 open erasures also never ended, and kept a core busy.
- **Cause:** The last step forgot every finished spell of the device, whenever it began. It went through all notes twice for each order, within a call of 3 s.
- **Fix:** [The rule for groups](../state-against-duties.md#the-rule-for-groups): a shard forgets once, before it logs the order, and looks up only that device.
- **Wrong guesses:** None.
- **Cost:** An erasure of a group's member needs the control group until its shard has logged it.
- **Test:** `GroupsTest.aRestoreKeepsTheSpellsThatBeganAfterAnErasure`.
