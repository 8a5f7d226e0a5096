# A replica with an unreadable checkpoint is never rebuilt

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** One sector of a replica's checkpoint gave EIO. The replica failed 13 starts, and the status named it as not current.
- **Cause:** By reading, `CheckpointFile.verify` takes only a wrong checksum or length for damage.
- **Still open:** Nothing has been tried. A failed read could count as damage once it has repeated, and while the shard has an owner.
- **Test:** None.
