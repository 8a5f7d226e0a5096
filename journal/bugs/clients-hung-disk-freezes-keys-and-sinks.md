# One hung disk freezes keys and sinks, also on nodes that are well

- **Found by:** the tester of the clients, a model.
- **How it showed:** A node whose syncs hung took a revoked key, and so did the nodes that polled it for control news. The cluster said that it was `healthy`.
- **Cause:** A replica counted as current within 64 entries of its leader, and the control log is too quiet to get that far.
- **Fix:** In any group, a replica that has not stored a committed entry 2 s after hearing of it is not current. Its node then polls another, and tells its own pollers to.
- **Wrong guesses:** None.
- **Cost:** A follower with a very slow disk makes the cluster not `healthy`.
- **Test:** `DurabilityTest.aFollowerWhoseDiskHangsIsNotCaughtUpHoweverQuietItsGroup`, which fails without the fix. The script is right afterwards.
