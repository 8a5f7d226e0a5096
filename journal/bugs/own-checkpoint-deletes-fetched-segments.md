# A sound follower sets itself aside after a split

- **Found by:** a developer, a model, in a run with erasures while a node was added.
- **How it showed:** Once, a follower took its owner's checkpoint just after it had split, found a segment missing, and was rebuilt. No disk had failed.
- **Cause:** By reading and by the log's times: it had fetched a segment that the owner had rewritten before the split. Its own checkpoint of the split then deleted that file, as older than itself and not listed. It went on to take the owner's checkpoint, which needs the file.
- **Fix:** A replica checks again that it has a checkpoint's files at the moment when it takes it, while it can write none of its own. If one is gone, the owner sends the checkpoint again.
- **Wrong guesses:** None.
- **Cost:** One more look at each file's name for each checkpoint taken.
- **Test:** `UnpreparedCheckpointTest.aFollowerTakesNoCheckpointWhoseFilesItHasDeletedAgain`. The race itself has not been reproduced.
