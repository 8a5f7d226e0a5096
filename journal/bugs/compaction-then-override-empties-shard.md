# An override starts a shard empty although its copies are on running nodes

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** On nine nodes, [a compaction](compaction-ruins-replicas-beyond-three-nodes.md) stopped 13 shards. After two overrides, 83 of 200 acknowledged positions were gone.
- **Cause:** An override looked only at the replicas that were running. It knew nothing of copies that were set aside.
- **Fix:** For a shard with no replica left, `SetAsideCopies` asks every node for its copies, has them run as new voters, and the override goes on from the furthest. If a copy cannot run, or lies in a whole state that was set aside, the override is refused and names it. So it is for a parent's copy from before the shard was split off. A blank replica that is set aside no longer pushes an older copy out.
- **Wrong guesses:** None.
- **Cost:** To start a shard empty beside a damaged copy, an administrator must move that copy away. No shard is started empty while a node of 0.4.0 runs, since that cannot say what it has set aside.
- **Test:** `MembershipTest.anOverrideGoesOnFromCopiesThatWereSetAsideAndStartsNoShardEmptyBesideOne`.
