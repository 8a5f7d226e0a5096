# A sound node was blamed, and its shard elected without end

**Found by** a model that ran 0.6.0 at full size. With one slow disk and one dead node, a third node gave up a sound shard 12 times in 38 s. That shard had an owner for 0.2 s in every 3.3.

**Cause.** It took four things.

1. A shard whose followers were all behind counted against its owner, though one was dead and the other slow.
2. The node then gave up only its sound shards, since the late ones could elect nobody. That could not lower its figure.
3. Any standby would do, also the one on the slow node. So the keeper won, and handed the shard back.
4. Nothing made the node pause before it gave the shard up again.

**Fix.** Late followers count against their owner only if all are alive and no other shard of that owner is on time. `Retreats` makes a node keep a group that has come back for 10 s, and then for twice as long each time.
Counting only the node's own disk was simpler, but narrow links and a starved processor show only through followers.

**What failed.** Asking that the standby itself have time, against the third cause. On a loaded machine, `SlowNodeIT` then saw a node with a slow disk keep one shard for two minutes. The logs do not say why, but fit a standby that was busy while the third node was not. That condition was taken out again.

**Cost.** A node that is really slow, and gets a shard back, keeps it late for that pause.

**Tests.** `PromptnessTest` has two cases that fail without the fix, and `RetreatsTest` has the pauses. On six real nodes, the finder's script now sees an owner in 59 of 59 looks, where 0.6.0 had one in about 23 of 58.
