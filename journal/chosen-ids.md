# What an operator can do by choosing ids, and replacing the admin key

Subject: Waits and overload. Status: current.

## Chosen ids

A device's slot is the top of a public hash of its id. The worry was that one operator could aim at others with it.

| Use of a fixed hash | Exposure | Outcome |
|---|---|---|
| The slot, and so the shard | All of an operator's load on one shard. One busy device does the same, and admission shares each entry among operators | Left public. Clients route by it, and a salt that every sender knows hides nothing |
| The engine's table of devices | One long probe run, which other operators' devices fall into. Matching the low bits of a hash is cheap to search for | `DeviceKey.tableHash`, with a secret of the process |
| The catalog's tables of zone ids and of cells | The same, on every node | A secret seed, at no cost |
| The order of tracks in a segment | It must be equal on all replicas, so no secret can enter. Devices of one rank took a pass each, which is quadratic | They are parted in one pass |
| A segment's filter of visits; pages of a zone's devices | Only that operator's own queries | Left |

A salt for the whole cluster would have had to be the same in `replay`, in backups and in every client. The order of a table's slots reaches no
alert, so a secret for each process is enough. These were judged from the code; no colliding ids were searched for.

## The admin key

| Option | Verdict |
|---|---|
| Several admin keys, stored and revoked like operators' | A thief makes more and revokes the administrator's. Recovery then needs a second mechanism |
| One key, derived from the join secret and a serial in the control tables (chosen) | Every node writes the present key to `admin.key`, so access to a machine always wins |

The serial rises by a random step. With a counter, a cluster restored from an old backup would issue a revoked key again.
