# One engine for rules 4 and 5

Subject: Membership and upgrades. Status: current.

## The problem

Many fixes change what the engine decides, and an entry that 0.4.0 logged must still give the alerts and the digest that it gave. Release 0.4.0 met that by freezing a copy of its predecessor's engine, which has about 19,000 lines.

## The options

| Option | Why it lost or won |
|---|---|
| Freeze another copy | It would double what has to be kept, and need a second hand-over of all state |
| Compare version numbers where the code differs | Nobody could list what had changed, or delete an old branch with confidence |
| Name each change once, as a `Provision` | This won. The enum is the list of differences, and each constant leads to its uses |

## What holds it true

A build of 0.4.0 judged 192 seeded logs, of which 48 have job zones, silence, speeding and erasures. `UpgradeTest` requires the same alerts, digests and checkpoint bytes under rules 4, so a change that is not behind a provision fails there if those logs reach it.
`StoredHistoryIT` opens a folder and a backup of 0.4.0 that have what the earlier pinned data lacked: a compacted catalog, an archive, an import, an applied recomputation, an erasure and a pending review.

## A wrong guess

The first plan gave the readers and writers of the engine's state a version. But dormant outages, retired devices and half-read backlogs lie encoded in memory, and pass through checkpoints as they are. A reader could not know which rules had written them. So a new field goes behind a flag that rules 4 never set.

## What it cost

Saved positions had no room for their rules. A run of a track under rules 5 begins with five more bits, in a pattern that no earlier run can have.

The checks that only let 0.3.0 run beside 0.4.0 are gone, with their tests. An upgrade from 0.3.0 or earlier now stops all nodes first.
