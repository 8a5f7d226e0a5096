# Refusing mistakes by name

Subject: Requests, files and sinks. Status: current.

## The problem

A model that billed with 0.5.0 misspelt a zone, then an operator, and then reversed a period. Each request gave 200 and no visits, which a billing job turns into an empty invoice.
After a restore, its warehouse's cursor was told that it had caught up, so the warehouse kept a visit that the cluster no longer had.

## Which operators exist

There is no list of operators, because the admin key makes one by first use. A name can be in the catalog, in a control table, in an engine, or only among imported positions.

| Option | Why it lost or won |
|---|---|
| Register each operator in the catalog at its first position | It puts the catalog's quorum in front of ingestion, and says nothing of data that 0.5.0 stored |
| Check only when an answer is empty | Answers are streamed, so the status has gone by then. The feeds are empty most of the time |
| **Look in each place, cheapest first, and remember names that were found** | Chosen. A known name costs one look-up in a set, and only the admin key pays it |

A name is accepted on what the node knows, and denied only after the shards, the catalog and the control group have answered.
The cost in availability is small: while one of them is down, a misspelt name gets 503, and so does an operator that has only positions, at a node that has not been asked about it before.

The first version looked for imported rows with a read that includes events. Such a read leaves imports out, so an operator that had only history was denied. `MistakesIT` caught it.

A device that never reported is refused only in a recomputation. Elsewhere programs rightly ask about devices before their first position, and after an erasure. The commands say when no position of it is kept.

## Cursors after a restore

A cursor is a stamp for each run of slots, and stamps are times.

| Option | Why it lost or won |
|---|---|
| Refuse a stamp beyond the shard's last | It works only until the restored shard logs its next entry |
| Refuse stamps between the backup and the restore | The old cluster may still run, as in a planned move, and gives later stamps. A new reader's cursor can also stand at a time in that span |
| Refuse every cursor of the old cluster | A reader that was behind the backup would reload everything for nothing |
| **Name the branch in the cursor, and keep each shard's last restored stamp** | Chosen |

A restore draws a random branch number, and notes it with the stamps in a control table that later backups carry. An old cursor is held against each restore since its branch, with no request to any shard.
A cluster that was never restored writes the same cursors as before, so nothing changes in a rolling upgrade. A restored one's are up to eight characters longer.

The backup's own time is not used as the limit, since it comes from the clock of whoever ran the command. So a cursor that was made from a time after a quiet shard's last entry is refused too, though it lost nothing.
The cursor of a list's page does not say when its earlier pages were read, so any from before a restore is refused.

## Fixes that name no device

Trackers repeat their oldest message until it is accepted, so a refusal silences them until somebody acts. That is right only if acting can save the message.
A missing device is such a case, as an id in the URL cures it. So a request gets 400 if it has a fix with no device and nothing that could be saved. A message with no fix, or with some good ones, is still accepted.
MQTT and Kafka go on acknowledging and listing such messages, because one connection or partition carries many devices.

OwnTracks' headers are the last resort, after its `topic`, so no device that 0.5.0 saved changes its id.
