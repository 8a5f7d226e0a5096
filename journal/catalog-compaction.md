# Compacting the zone catalog

Subject: Zones and the catalog. Status: current.

## Problem

The catalog is one journal that only grows, with an index that numbers its revisions in 31 bits and its versions in 32. A dispatcher makes and ends a zone for each job. At the
target of 2,000 single edits a second that is 173M revisions and an estimated 25 GB a day on every node, and the numbers end after 12 days. `CatalogCapacity` then refuses all edits.
A new node applies the whole history, and every backup fetches it again.

The size must follow the live zones (50M) and what retention needs. These make it hard:

- **Handles are everywhere.** A handle is a row number. It is in cells, tiles, engine state and digests, and in journal records, which name an unchanged zone by it. The engine
  also compares handles, to tell which of two revisions is later.
- **An edit's outcome depends on history.** An old copy of a history makes no revisions, and a forgotten id starts at 1. So all nodes must forget the same things at the same version.
- **A silent device keeps its view for ever,** since the sweep must not move it (`zone-edits.md`). Its episodes and pins name revisions of any age.
- **Look-ups read rows and shapes in place,** with no locks, and must get no slower.

## Options

Only the last was built. The figures for the others are estimates.

| | Look-ups | Numbers | Engine | Verdict |
|---|---|---|---|---|
| Punch holes in the journal and the rows | As now | Still end in 12 days | Must lift old devices | One lasting zone among 100 keeps 33% of the 4 KiB pages of 100-byte records, and 72% of the pages of rows. Cells and hash tables do not shrink |
| Lasting handles of 64 bits, and a table from handle to row | One more dependent miss for each hit, 270 to 450 ns (`catalog-storage.md`). Entries grow from 16 to 24 bytes | Never end | The same, and every list of ints widens. The frozen engine needs a second `geo` | Slower for ever |
| Free rows, blocks and journal segments in place, and use them again | As now | Bounded by what is kept | The same, and no comparison of handles is right any more | No second copy and no pause, which is attractive. But lock-free readers need epochs, records move under cells and tiles, and free lists must be equal on all nodes. A stale handle silently names another operator's zone |
| A base and layers of changes | A search for each layer | Bounded | The same | Slower for ever |
| **Generations: copy what is still needed to a new catalog, with new handles in the same order** | As now | Bounded by what is kept | Must lift old devices, and renumber in the same pass | Chosen. It costs a second copy for a while |

Every option needs a pass over the devices, to lift those whose view is older than what is kept. Given that pass, renumbering is cheap, and it buys the rest: a generation is an ordinary
catalog, with the same dense rows and append-only cells. The frozen engine only ever meets generation 0, which is today's catalog, unchanged.

## The design

**The horizon** (`Horizon`) is a version and a time. A generation answers every view from its horizon on as the one before it would. It drops the revisions that a later one has replaced there (`Survivors`).
What is kept has its number, version, time and editor. An earlier view meets what was in force at the horizon.

**What is kept depends on the horizon alone,** and not on later edits, so nodes can copy ahead while edits go on. Numbers are written out, and a zone can begin at revision 3.

**A snapshot copies results, not requests** (`Snapshot`). Applying the old records again would give other outcomes, since the history that they met is gone. So the new journal begins with one record for each
version that is kept, which lists the revisions that it made. Those bytes are the same on every node, however far it had got when it was killed. So a snapshot can be resumed, fetched from any node,
and mended from any node, by the place of a record. It needs no rename and no manifest: it counts once its last record is there.

**One logged record ends a generation** (`Generations`). At that record only the last few versions are left to copy. A node that has not copied ahead does it then, and is merely late.
A stage says which generation its handles are of, and a commit with stale ones changes nothing.

**Versions stay as they are,** in 64 bits, since logs, archives and users name them. The index stores them relative to the horizon, and a device's row keeps their low halves.

**An engine moves in two steps** (`Engine.prepareMove`, `moveTo`). A device that is behind the horizon is reclassified where it stands, as by the sweep, which raises no alert if the sweep has been there.
Then every handle is renumbered, and the state is restored under the new catalog.

**When.** Once a quarter of the revisions or of the journal can go. So a byte is copied about four times, and one generation is at most a third larger than it need be.

## Wrong guesses

- **That a deletion can go with its shapes.** The engine's simulation found a pair that went back in `seq`, after an id was forgotten and came back. The cause is wider than that case. A backlog can raise an alert
  under a zone for as long as its shapes are kept, and retention then keeps that alert for a whole period more. So the deletion stays, as the zone's only revision, until a period after the
  compaction that dropped the shapes (`Horizon.forgottenMillis`). In the month below that costs 45% more journal and 40% more index. Keeping only a hash and a number for each id would be about a tenth of that, and was not tried.
- **That the engine could keep its views from falling before the horizon.** Views are made in a dozen places, and raising a device's time would bring in dated revisions that were saved only yesterday. Instead
  `Revisions.applies` lets what is in force at the horizon apply to any view.
- **That a snapshot would keep a deletion if its zone came back later.** Then an edit during the copying changes what should have been copied.
- **That a zone's first row is its revision 1.** `Episodes` saved a word by assuming it, and would have renamed episodes. The API, sinks and `replay` took a revision's place in its history for its number.
- **That a silent device's suspects could wait through a move.** One story in 400 then had an extra enter: believed later, the suspect met a zone that was drawn after it was taken. They are now believed first.
- **That a row of zeros has met no version.** Read as a low half, 0 is the next multiple of 2³². One story in 500 showed it, by a first position that met an edit early.
- **That `Trait.ZONES_LEFT` could go by handle.** Its 13 bits cannot be renumbered, so a move set them all, and a device that had left any zone got no more late alerts from before its first position.
  They now go by a hash of the zone's id, which an exit has just copied for its alert. That adds a multiplication for each byte of the id, and was not timed. Two zones still share a bit one time in 13,
  now also in a catalog of a few zones, whose handles never did. `CompactionTest.aBacklogFromBeforeADeviceWasFirstHeardAlertsOnlyWhereItHasNotBeenSince` fails without the fix.
- **That copying would be the slow part of the test.** It was opening. `Lockstep` woke its second thread for each version, which is nothing for an import and most of the time for single edits. Handing over what has
  gathered took the short month from 36 s to 4.5 s, on a busy machine.

## Measured

`MonthOfJobsTest -Dwaypost.long`: 10.08M job zones for one truck each, in a month. Half are deleted in an edit of their own, and half expire by `effective_until`. There are 100,800 lasting zones, and the horizon is a week old.
Every compaction was cut short twice, by truncating the new journal at a random byte and opening again. After each, 1,000 jobs of the last week were looked up just inside and outside their times.
The figures are each day's greatest for the current generation. While the next is copied there is up to three quarters as much again.

| Day | 1 | 7 | 14 | 17 | 20 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|
| Journal, MB | 56 | 345 | 558 | 628 | 709 | 711 | 657 | 717 |
| The same with no compaction, by its daily growth | 56 | 345 | 683 | 828 | 973 | 1,167 | 1,312 | 1,457 |
| Index, MB | 93 | 570 | 887 | 966 | 1,124 | 1,121 | 1,063 | 1,120 |

It is level from day 20, when the first ids are forgotten, at about twice a week's edits. This is one node's store with a simulated clock, in one run of 26 minutes on a very busy machine. The short form runs for two months.
A cluster with a week's retention keeps three days more, for backlogs.

`CompactionSimulationTest` compares an engine whose catalog is compacted every minute with one whose is not. Seeds 1 to 973 give the same alerts. Seed 974 does not, and is meant not to: a device's positions are held for ten
minutes, longer than the test's horizon of 450 s, so they meet the horizon's zones. [Later seeds](bugs/model-differs-on-late-visits.md) were tried since. That was before job zones and the new order stage; with those, seeds 1 to 300 agree, a third of them with `only_devices`. With horizons only seconds old, 400 seeds of each of three kinds of trouble kept the promises and the replicas alike.

Twenty lines were broken on purpose, one at a time. Six went unnoticed, all in the engine, and now have tests.

Look-ups were not timed, since the machine was never quiet. In generation 0 the index's bytes are as before. A search adds the horizon to a cell's version and subtracts it from a view's, from fields that are in the cache.

## Estimates for the target

At 2,000 edits a second and a week's retention, a generation holds 1.2 to 1.6 billion revisions, and 0.6 to 1 billion deletions more that wait to be forgotten. **That is past the limit of 2³¹**, and by the figures above 175 GB of journal and 280 GB of index.
So what is built removes the limit for a horizon of up to about five days at the full rate, or a month at 350 edits a second. With no retention, which is the default, nothing is ever dropped. `CatalogCapacity` therefore stays, and counts one generation.

Two things would lift that, and neither is built. An ended generation is a whole catalog for its own period, so retention could keep those on disk, closed, for `record`, exports and `revisions`, while the current one is cut at a few days.
And a hash and a number for each deleted id would take a tenth of the room of its deletion.

## In the cluster

`CompactionLead` has the three steps, and `Compactor` a node's part in them. Each choice below had a first plan that was larger. Only the chosen ones were built.

| Question | First plan | Built | Why |
|---|---|---|---|
| How a shard knows its generation | A field in the checkpoint, a command that moves it, and an owner that holds versions back until then | It is the generation that logged the shard's catalog version. The first entry with a later version moves it | No format changes, and a lost entry cannot skip the move. It costs one empty version after the end. Splits, salvage and backups needed nothing |
| An edit that is staged in one generation and logged in the next | The group's machine turns it away before numbering it, by a generation in its state | It takes a version and is `INCOMPLETE`. The node stages it again, under an id made from the request's and that version | Every copy of a request follows the same chain, so it is still made once, and the machine is unchanged |
| When the old generation goes | Once most nodes have moved | Once every holder of a replica has a checkpoint from after the move | A replica whose checkpoint is older than all that other nodes keep can never apply its log. It would have to be rebuilt, which costs its shard a vote just when a node has come back. The price is that the catalog does not shrink while one of three nodes is down. Rebuilding remains as the answer for a node that held nothing |
| How far back to keep | The oldest history, or three days if that is earlier | `--backlog` before the oldest history, three days by default | The oldest saved position may itself be a backlog, and `replay` needs the shapes of its time. An exit by a delete comes up to an hour after it, and `include=zone` needs the shape before. It also lets a real cluster compact within a test |
| A repeat backup | A list of parts | The command copies its old file and appends what is new | The backup's format and the restore stay as they were. Only the local disk pays |

Nothing goes merely because no position is that old: retention must have passed it (`NeededZones`). Otherwise a new cluster with `--max-size` would drop the history of zones that were drawn before its first truck.

`CompactionIT` runs a dispatcher under a retention of 10 s, and checks each job's alerts. One node is killed as it copies, and another once a shard has moved there. Then a node joins, `replay` is compared, and a repeat backup is restored.
With `-Dwaypost.rounds=6` it passed twelve such kills, saw an id forgotten, and had a visit corrected. That setting also brings back a node whose replicas were rebuilt elsewhere during a compaction,
restores a backup that holds two generations, and has `StoredDataIT` compact what each release stored. No test has a compaction overtake a backup, meet a split, or precede an override that founds an empty shard.

Under load: `bench day --scale 0.02 --no-audit` ran against three nodes with nine shards and 15 s for each limit, while another operator redrew 6,000 zones about once a second. All of it shared four cores of a very busy machine, and it is one run.
One of three compactions fell within the load. Copying 133 MiB took 7 s. Shards of about 9,000 devices took 0.3 to 0.5 s to move, in cold code and all at once, and 0.1 to 0.3 s in the later compactions. The p99 of those 10 s was 1.0 s, beside 0.26 s before, and the slowest alert took 1.3 s.
Promises 2 to 5 held over 140,590 alerts, with no wrong visit. Afterwards each node's heap held one `ZoneCatalog`. Neither the pause at scale 1 nor look-ups against 0.3.0 have been timed.

Two changes to the layout of an outage's stand arrived while this was being merged, and `Outset.renumberStand` had to follow both. Git saw a conflict only among the imports. Any second reader of a packed layout is such a trap.

## Left open in what is built

- `Engine.moveTo` goes through a snapshot, so a shard stands for as long as a cold start: an estimated 4 s for 670,000 devices. Renumbering in place, a slice at each tick, or on the standby first, would hide that.
- A zone's handle is its first kept revision, so exports, and the alerts that one edit causes, may list zones in another order after a compaction.
- Both generations have the whole budget of memory while both are open.
- An id that starts again can repeat an expired alert's id, if the same position of a silent device opens the episode.
- Whoever adds state that holds a handle must reach it from `CatalogChange.renumber`. Whoever adds a kind of record that changes more than revisions and operators' settings must add an item to `Snapshot`.
  Group commits need neither, if each version still has one time, outcome and editor. Job zones needed neither: a device's list of them is a cache that a restore
  makes anew, and an expiry is a dated deletion. A row's mark that its zone was never for all devices can become true in a compaction, on all nodes alike, when no view is left that could meet the earlier shape.
- A backup that takes longer than the time between two compactions goes over its shards again and again. Later passes fetch only the devices' state.
- `zone_bytes` counts only what is kept, but its default of 4 GiB is about two days of an operator that makes 184 edits a second. Raising it for all would let any operator put tens of gigabytes on every node, so such an operator needs its own limit.

## The Warsaw buses on seven nodes

One run for 0.5.0 sent the 647,149 positions of Warsaw's buses in seven minutes, with a retention of 45 s and a stream of zone edits. The cluster grew from five nodes to seven, and its 8 shards split into 16.
It went through 17 compactions, and a node was killed within four seconds of the start of eight of them. A webhook got exactly the 14,027 expected alerts. None of 22 exports lacked a position that retention covered, and no replica was set aside.
A later build gave the same result through 15 compactions and 8 kills.
