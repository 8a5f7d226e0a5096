# Replay differs after a failover

The tester of recorded runs, a model, showed it on release 0.4.0. Positions missed their wait by 1 to 3 s while a node was drained, and `replay` of the export took them as in time.

## Cause

`ExportedWaits` has one clock for each operator, and some slack, where the cluster has one for each shard.

## What was fixed

Before each row, `replay` works out how much longer it has stood than that device's shard did since the device's last row, and ends a wait that the shard had ended.
`ReplayedNearMissTest.soDoesOneThatMissedItDuringAnotherShardsFailover` fails without that.

## The rest

The [slack of 50 ms](replay-takes-a-near-miss-as-in-time.md) and any excess from before a device's last row remained in 0.5.0. Both [have gone](../what-an-export-tells-replay.md#to-the-millisecond).
`ReplayedNearMissTest.aPositionThatJustMissedItsWaitMissesItInAReplayToo` and `alsoIfItsDeviceSentOthersMeanwhile` test that.
