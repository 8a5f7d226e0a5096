# Upgrades: the first release must already behave well

Subject: Membership and upgrades. Status: current.

A later release can learn to read old data. What cannot be added later is how this one treats data that is newer than itself.

## What the reading found

Every file and message had a version, but two took a newer one for damage, which is answered by rebuilding over it.

| Format | Fault | Now |
|---|---|---|
| A segment | One exception for "cut short, or of an unknown format" | A trailer that is whole but of another version is refused, and the segment is not repaired |
| A replica's identity | Its checksum was found by parsing, so any other layout failed it | The checksum is the last four bytes, and is tested first |
| A backup's list; control entries | Parsed before the version was looked at, so a new shape read as "damaged" | The version is read alone first |

## New rules without two judgments of one entry

| Option | Verdict |
|---|---|
| Each replica judges by its own build | Replicas differ, and the digest check rebuilds the odd one out, again and again |
| A cluster-wide level in the control tables | Needs the control group, and must still be ordered against each shard's log |
| Each entry names its rules, and the owner names new ones once every voter has reported that it knows them (chosen) | The log already orders it |

The last needs nothing more from this release than it does: refuse an entry of unknown rules, and ignore bytes after a replica's report. So
no dormant code for a second version ships. [experiments/rules-2.patch](experiments/rules-2.patch) is such a later build, in which the digest
stands for the rules' effect. A real one would also keep the rules in force in its checkpoints.

`faults --upgrade-from` (seed 7201, 6 faults) went from the plain build to that one under load. All 12 shards changed to rules 2 within
4 s of the last node's start and none before. No replica was rebuilt, and all 12,252 alerts equalled the calm run's.

Starting the plain build on that cluster again, its replicas stopped with "needs format 1 and rules 2" and nothing was set aside. The newer build
then served all 12,252 alerts. `cluster status` calls such shards "no quorum", and only the log gives the cause.

The digest covers the layout of a device's row. So a change of layout is a change of rules, even if no alert differs.

## The first real change of rules

Release 0.2.0 changes the filter, the order and the metering at once, and a log of 0.1.0 must still give its own alerts.

| Option | Verdict |
|---|---|
| A frozen copy of the old engine, for the tail of an old log only | Frees the new code, but is 8,000 lines written twice, and would have to follow every change to the zone index |
| Drain the log before the upgrade | A node that crashed has a tail, and nobody can drain it |
| **One engine, with `isV1()` where the rules differ** | Chosen. `grep V1` finds all that there is to delete |

Branches rot unless something holds them, so the build of 0.1.0 played 48 seeded logs (`experiments/RecordRelease.java`), and its 17,611 alerts, its digests and a
checkpoint of each are test data. The digest matters as much as the alerts: two replicas may start from different old checkpoints, and must agree afterwards.
For the same reason the row's new words are left out of the old digest, and zeroed at the first new entry.

## The first rolling change of rules

Release 0.2.0 shipped with no gate, so nothing in it says which rules a node knows. Its fixes change the engine, its checkpoints and the catalog's records at once.

| Option | Verdict |
|---|---|
| Each shard's owner asks its voters, as chosen above | Covers neither the catalog, which every node replays, nor a replica that joins later |
| **One level in a control table, raised once every member reports it** | Chosen. Each entry and record still names its rules, so the logs order the change, and the level only says when it may be logged |

An owner names the higher of the level's rules and its engine's, so a stale view of the control tables cannot take a shard back. A checkpoint has the layout of the rules
in force. The build of 0.2.0 played 96 seeded logs with 34,967 alerts, half of them with retirements, restarted counters and clocks set back. `UpgradeTest` holds the engine to their alerts and digests, and to
their checkpoints byte for byte.
