# What is stored, and what it owes

Subject: Erasure. Status: current.

Groups came with an erasure of their own, added at two places in the request and one at its end. Nine faults were cells of this table that nobody had filled.
A dash means that the duty does not touch that state. A name is the test of the cell.

| State | A device's erasure | An operator's | A late or repeated one | Restore | Retention | Split | Join, override |
|---|---|---|---|---|---|---|---|
| Positions, alerts, visits | Hidden, then purged: `ErasureTwinTest` | The same: `ErasureIT` | By the order's date: `ErasureNotesTest`, `SetBackClockTest` | Logged again: `ErasuresTest` | `ExpiryTest` | Every shard logs each order | Forgotten orders are logged again |
| Zones, with their hours and locks | - | Compacted away: `ErasuresTest` | Steps have ids | `ErasuresTest` | `CompactionIT` | - | Copied from other nodes: `CompactionIT` |
| Today's members, in the control tables | Taken out before the order is saved: `GroupsTest` | Deleted in several changes: `GroupsTest` | Only while the order is not in force: `GroupsTest`, `LostErasuresTest` | Taken out if the backup lacks the order: `GroupsTest` | - | - | Sent in pieces: `LargeTablesTest` |
| The control group's log, and the mirror's file | The request keeps the id anyway | Trimmed and rewritten: `GroupsTest` | - | The same | - | - | Set-aside copies and lost rows are swept: `NotRestoredTest` |
| Past members, in the shards' notes | Forgotten before the order is logged: `GroupsTest` | The same: `GroupsTest` | Spells that began after it stay: `GroupsTest` | Nothing is forgotten twice: `GroupsTest` | Tidied with their alerts | The other half's go with the order, or within a minute | They follow the tables |
| Keys | - | Revoked first: `OperatorRowsTest` | `OperatorRowsTest` | Suspended: `GroupsTest`, `StorageIT` | - | - | Suspended: `WaitsIT` |
| Sinks | They read again: `ErasureIT` | Removed | - | Paused: `StorageIT` | Spools: `StorageIT` | `SinksIT` | - |
| Recomputations | Judged again: `RecomputingIT` | Removed | - | `RecomputingIT` | Refused for a cut period | `RecomputingIT` | - |
| Malformed messages | Dropped | Dropped | Unreadable while in doubt: `GroupsTest` | Not saved | - | - | - |

Cells with no name have no test of their own. The row for sinks was not checked for those of all operators, and no cell was tried with thousands of operators.

## The rule for groups

All of it happens before the order takes effect, and nothing at its end.

1. `DeviceGroups.takeOut` changes the tables, and each change fails if the order has been saved meanwhile. The request, a restore and a rejoining node all call it.
2. Just before a shard logs the order, it follows the tables and forgets the finished spells that began before the order.

| Option | Why not |
|---|---|
| Forget at the end, but only spells from before the erasure's stamp | Those entries name the devices, and would come after the log had been trimmed. It also costs a pass for each open order in each round |
| Take the device out in the order's own change | A thousand groups' pages do not fit one entry |
| Have the shard forget as it applies the order | It needs new rules, so it would not mend a cluster until all its nodes were upgraded |

A request that fails between the two changes leaves the device out of its groups and not erased. Its client has had an error, and sends it again.
