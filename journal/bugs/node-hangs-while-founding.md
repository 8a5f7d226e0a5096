# Open: a node of one core once hung while it founded its replicas
- **Found by:** a run of `ZoneAbuseIT`, on a busy machine.
- **How it showed:** One node of a new cluster never listened, and logged nothing in 3 minutes. Its heartbeats and its first ten shards' replicas ran. The eleventh had its `history` folder and no `in_use.lock`, so the main thread stopped between `ShardMachine.restore` and the start of Ratis's storage.
- **Cause:** Unknown. No stack was taken. A guess is that the one carrier of virtual threads was pinned behind a lock.
- **Fix:** None. 69 more clusters of three one-core nodes, on the same build, all started. So did 149 on a later build, with `-XX:ActiveProcessorCount=1`. By reading, that stretch hands a task to one virtual thread, and otherwise waits only for Ratis's own threads. No cycle of locks was found.
- **Wrong guesses:** None yet.
- **Cost:** None.
- **Test:** None. To catch it, found such clusters in a loop. A node that is two minutes late writes its threads to `slow-start.txt`.
