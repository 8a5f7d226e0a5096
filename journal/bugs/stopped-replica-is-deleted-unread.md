# A replica that is between two runs is deleted unread

- **Found by:** the outside check, as a warning in a node's log. No position, alert or visit was wrong.
- **How it showed:** A node lost power before it applied a split, came back and was moved off that shard. It tried three times to keep a copy of the half that it had missed, and then deleted the replica without one. Only an override uses such a copy.
- **Cause:** A replica that no longer votes is stopped by Ratis, and started again after up to 8 s. The copy is made from a running replica, and all three tries fell into one such stop.
- **Fix:** A try now waits for the next run, for 16 s in all.
- **Rejected:** Putting the deletion off until a copy is made. A large shard may need longer for it than any of those runs lasts, and its node could then never be drained.
- **Still open:** By reading, a deletion that begins during such a stop skips both that copy and the search for entries that the group has overruled. Both should read the files, as they do for a replica that was set aside.
- **Test:** `MissedSplitsTest`, for the waiting alone.
