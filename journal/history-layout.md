# How history is laid out on disk

Subject: History and backups. Status: current.

The manual held these details, which only a maintainer needs. [history-once.md](history-once.md) has the reasons and their numbers.

## Segments and packs

Segments lie in each replica's `history` folder. They never change, are the same on every replica, and are shared by hard link when a
shard splits. The newest positions and alerts are in memory, protected by the Raft log, until they become a segment. The owner codes
positions, and the other replicas copy its file with the next [checkpoint](../docs/internals/replication.md#checkpoints).

| Kind | Finished at | Layout |
|---|---|---|
| `positions` | 12 positions a device and a million in all, or 3.2 million | By operator, then by device. Each field is coded as its change from the device's position before |
| `alerts` | The same moment, or 16 MiB | In log order, with a list of each operator's. Every 32 of those have a filter of their exits' times, and of their zones and devices unless the list has an [index](indexes-of-alerts.md) |

A checkpoint that comes sooner writes what is in memory as an unfinished segment, which the next one replaces.

Finished segments are merged into packs of 64 MiB or more, by copying their pages. Each replica does that on its own disk. Besides its
packs, a shard has about ten newer files of each kind at most. A checkpoint lists each file in about 35 bytes, and a replica that starts
opens only the newest 64 of each kind.

Packs are smaller where retention needs it: one covers at most an eighth of the shortest age, and is merged no further at a sixteenth of
the shard's share of `--max-size`. When an age is set, packs that cover more are taken apart. Spools and files from before a split are
not merged. If the latter take a shard past its share of `--max-size`, it replaces them by files with only its own devices.

A segment holds up to an hour, unless 0.2.0 wrote it.

## Retention while clocks disagree

A time that is in doubt erases nothing. If a shard's clocks disagree and too few of them answer to settle it, positions are dated by the earlier clock, but
their age counts from the later one. The same goes for positions that come in the seconds before most clocks leap forward. History can
therefore outstay either limit by as much as a clock was wrong.
