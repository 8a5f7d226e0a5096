# Voters that wait for a witness are restarted, and the override that would end the wait is refused

- **Found by:** a developer, a model, in rerunning the scripts of [rolled-back disks](known-rolled-back-disk-loses-acknowledged.md) on that fix.
- **How it showed:** In about a third of the runs, `cluster override` was refused or did not bring the cluster back. In the one that was examined, the node that stopped first had missed a split. The waiting node restarted each replica every 18 s.
- **Cause:** `StallWatch` took the wait for a stall, and an override refuses while a replica is not running. It also ended the wait last, after overriding groups that only seemed to lack a quorum.
- **Fix:** A replica says that it abstains, and then counts for no majority. An override ends the waits first, and looks again once those groups have owners.
- **Wrong guesses:** The first refusal was put down to a slow start.
- **Cost:** An override can take 15 s longer.
- **Test:** `RaftGroupTest.aVoterThatAwaitsAnAbsentOneRestartsNobody`. The order has no test of its own.
