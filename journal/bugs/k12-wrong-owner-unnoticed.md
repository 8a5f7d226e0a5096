# A wrong owner can go unnoticed on a busy shard, and two wrong followers outvote a right one

- **Found by:** a developer, a model.
- **How it showed:** With one node stopped, an owner whose copy of a zone was wrong gave wrong alerts, and nothing was counted or logged.
- **Cause:** A wrong result is found only by comparing replicas. While a node is down or the standby rests, only one judged.
- **Fix:** Standbys no longer rest unless `--rest auto` is given. While a node is down, the lone follower judges if the shard takes under a twentieth of a core, is small enough for rest, and neither node is overloaded. A difference is logged and counted, the owner's checkpoints are held back, and the third replica decides when it returns. **Still open:** a larger or busier shard with a node down, and the rounds that a standby skips under `--rest auto`. An entry that is judged once cannot be checked, so only CPU closes those gaps. If the log is trimmed before the third replica returns, it starts from the owner's state and sides with it. Two followers with one bug cannot be told from a wrong owner.
- **Wrong guesses:** Having every lone follower judge was weighed and not built: each survivor would hold twelve engines where it held eight, just when it takes on half as much again.
- **Cost:** Busy shards are judged twice. [Hand-offs](../hand-offs.md) had gained 1.18 times on the whole fleet. While a node is down, up to a tenth of a core and one more engine for each shard that a survivor follows.
- **Test:** `ShardsTest.aWrongOwnerIsNoticedWhileANodeIsDownAndOutvotedWhenItReturns`, which fails without the fix. Resting standbys have since [been deleted](../deleting-resting-standbys.md). What remains needs a machine that computes wrongly while another is down, and the manual states it as a limit.
