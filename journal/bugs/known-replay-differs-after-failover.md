# Replay differs after a failover

The tester of recorded runs, a model, showed it on release 0.4.0. Positions missed their wait by 1 to 3 s while a node was drained, and `replay` of the export took them as in time. It is still open.

## Cause

`ExportedWaits` has one clock for each operator, and some slack, where the cluster has one for each shard.

## What is left to try

No fix has been tried. Each saved row could say what its shard's clock of waits read, and `replay` could run an engine for each shard.

`OpenOrderBugsTest.aPositionThatJustMissedItsWaitMissesItInAReplayToo` is expected to fail. It shows the slack, and not the shared clock.
