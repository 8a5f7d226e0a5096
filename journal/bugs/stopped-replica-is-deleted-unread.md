# A replica that is between two runs is deleted unread

- **Found by:** the outside check, as a warning in a node's log. No position, alert or visit was wrong.
- **How it showed:** A node lost power before it applied a split, came back and was moved off that shard. It tried three times to keep a copy of the half that it had missed, and then deleted the replica without one. Only an override uses such a copy.
- **Cause:** A replica that no longer votes is stopped by Ratis, and started again after up to 8 s. The copy was made only from a running replica, and all three tries fell into one such stop. A deletion that began during a stop made no try at all, and also skipped the search for entries that the group had overruled.
- **Fix:** A stopped replica is read from its files, as one that was set aside is, and does not start meanwhile.
- **Wrong turns:** I first had each try wait for the next run. Putting the deletion off until a copy is made is worse, since a large shard may need longer than any of those runs lasts.
- **Test:** `ShardsTest.soDoesOneThatIsDeletedBetweenTwoRuns`. The search for overruled entries in a stopped replica runs in it, but has none to find.
- **Again:** The [recorded run](../recorded-runs-of-visits.md) of seed 9102 had it twice on starved cores. A read that began while the next run was starting waited for that start, and then refused because the replica was running. It now reads through that run. `RaftGroupTest.aReplicaCanBeReadThoughItIsJustStarting` has the case.
