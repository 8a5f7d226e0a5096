# A move within a rack makes its shard depend on that rack for a second

- **Found by:** a reader of the manual, a model.
- **How it showed:** The manual admits it. No run has lost a rack in that second.
- **Cause:** A move adds before it drops, so two of four voters are in one rack. Dropping first would make the shard depend on both other racks. Only a swap in one step avoids both.
- **Tried:** `VoterChanges` swapped C for D in one joint configuration. In a trial, B and C took no entries while A began the swap, and then gave their votes. D was elected and acknowledged an entry with A alone. B and C then elected B, which overwrote that entry on A. So the swap loses acknowledged data. With one node at a time, the same trial acknowledged nothing until B and C had a leader.
- **Why it failed:** A new leader of Ratis 3.3.0 drops the old voters in its first entry, before the joint configuration is committed. D could withhold its vote until it is, but by reasoning the death of A alone would then stop the shard. A fix needs a change to Ratis's `LeaderStateImpl`.
- **Still open:** All of it. The shard loses nothing, and goes on when the rack is back.
- **Test:** `RaftGroupTest.aMoveWithinARackNeverDependsOnThatRack`, which is expected to fail.
