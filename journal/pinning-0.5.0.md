# Pinning what 0.5.0 decides

Subject: Tests. Status: current.

## The problem

`UpgradeTest` held the engines to the logs of releases up to 0.4.0, so a change to any branch of rules 5 passed it. Rules 6 and a rebuilt engine were both about to change that code.

## What is pinned

The build of 0.5.0 played 240 seeded logs. For each we keep the number and checksum of its alerts, its last digest, one checkpoint, and a checksum of what the engine told the reviews.

The last 48 logs are new. In each, every device is cut off for two to six minutes, and then uploads oldest first, newest first or shuffled. One in five uploads comes after its wait, and one device in four has no `seq`.
They hold 18,625 alerts, of which 528 are late, with 11,359 late stretches and 1,766 look-ups. Three in four take their checkpoint while backlogs are half sent.

| Option for look-ups | Why it lost or won |
|---|---|
| Leave them unanswered, as the older logs do | No path that follows an answer would be pinned |
| Answer from `KeptTracks` | Answers are logged, so the code that makes them may change freely. The pin would have frozen it |
| **Answer by seeded chance** | Chosen. It also reaches verdicts that a true track seldom gives |

The bytes of segments and the visits of reviews are not pinned here. `StoredDataIT` and `UpgradedTracksTest` cover those in part.

## What went wrong

The first recording called the erasure of 0.4.0 under rules 5, which no shard does. `HandOverTest` showed it, once it checked the order of erased devices again: an epoch went back. So the logs now erase as a shard does.

The same test then found [a real bug](bugs/retirement-that-waited-meets-later-revision.md) in one of the storms.

## An upgrade under load

[upgrade_with_buses.py](experiments/upgrade_with_buses.py) sends 647,149 real bus positions to three nodes of 0.5.0. It kills one, replaces each by a kill, and kills one again.

It ran three times: on an early build of rules 6, on 4fec0d86 and on 7a82fd73, which has slices and saves. No run lost a position, and each gave a strict operator 14,027 alerts, which away from edges are those of GEOS.
