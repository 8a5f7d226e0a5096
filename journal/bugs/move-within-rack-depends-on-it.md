# A move within a rack makes its shard depend on that rack for a second

- **Found by:** a reader of the manual, a model.
- **How it showed:** The manual admits it. No run has lost a rack in that second.
- **Cause:** A move adds before it drops, so two of four voters are in one rack.
- **Still open:** Nothing has been built. Dropping first would make the shard depend on both other racks. Only a swap in one step avoids both, and `VoterChanges` says why that of Ratis is unsafe.
- **Test:** `RaftGroupTest.aMoveWithinARackNeverDependsOnThatRack`, which is expected to fail.
