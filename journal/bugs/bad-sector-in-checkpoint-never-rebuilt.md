# A replica with an unreadable checkpoint is never rebuilt

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** One sector of a replica's checkpoint gave EIO. The replica failed 13 starts, and the status named it as not current.
- **Cause:** By reading, `CheckpointFile.verify` takes only a wrong checksum or length for damage.
- **Fix:** A file that opens and cannot be read is an `UnreadableException`, for the checkpoint, log, identity and flush mark. `LocalReplicas` tries once more and sets the replica aside, but only while the group has an owner without it. So a passing fault of all disks takes no quorum.
- **Wrong guesses:** None.
- **Cost:** A passing fault of one disk can cost a rebuild.
- **Test:** `MembershipTest.aReplicaThatTheDiskCannotReadIsRebuiltOnceTheOthersCanDoWithoutIt`.
