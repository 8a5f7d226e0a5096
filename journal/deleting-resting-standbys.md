# Resting standbys are deleted

Subject: Replication and failover. Status: current.

This supersedes [hand-offs](hand-offs.md).

## The problem

With `--rest auto`, the standby of a busy shard left entries unjudged and took its owner's checkpoints and hand-offs. Release 0.5.0 switched that off by default,
because it let a wrong owner go unnoticed for up to 24 minutes. The code stayed, and three fault stages, two long tests and nearly all unit tests of shards ran with it on. So the default was the less tested path.

## Options

| Option | For | Against |
|---|---|---|
| Keep the switch | It saves up to half of the judging on shards under about 180,000 devices. The full fleet once gained 1.18 times | Since the takeover's budget was restored, that fleet's shards of 333,000 get no hand-offs. It doubles the states that a new kind of checkpoint must handle |
| Make it the only mode | One path | A hand-off is about 160 bytes a device. Often enough for a takeover of 1 s, that is over 100 bytes a position, which between a cloud's zones costs more than the core that it saves |
| **Delete it** | Ten classes go, with two of the apply loop's four paces | Small busy clusters that had it on use more CPU |

I measured nothing anew. The figures are those of the earlier entry and of a study of 0.5.0. The ten classes are in [experiments/resting-standbys](experiments/resting-standbys/).

## What changes under the default

One thing does. A first follower that lacked the owner's newest checkpoint used to get a mark to trail by, even with `--rest never`. Now it is a keeper until the checkpoint has come.

Orders and reports keep their bytes. A follower takes any mark from an owner of 0.5.0 as an order to judge, so it never claims to rest and is sent no hand-off.

## The gates for 0.4.0 went with it

A rolling upgrade works only from one release to the next, so the lowest level that a node writes is now 5. Eight provisions only chose what to send or log beside a node of 0.4.0, and are gone.
Every reader of what 0.4.0 stored stays.

New shards start in the current engine. I expected that to need a provision, since replicas of 0.5.0 begin in the frozen engine and hand over at the first entry.
`HandOverTest` shows that both ways give the same checkpoint, byte for byte.
