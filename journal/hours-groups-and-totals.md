# Hours, groups, totals and shared sites are worked out at read time

Subject: Requests, files and sinks. Status: current.

## The problem

Release 0.5.0 needed extra code for its two main uses. A theft page needed a filter by hours and by a changing set of
trailers. An invoice needed visits joined over a turn outside the gate, which otherwise gave each half a free hour and
underbilled a generated month by 6.6%. None of this may change the engine, the alert log or an alert's id, and each
answer must be the same on every node, after a failover and in a redelivery.

## Who was a member when an alert was logged

| Option | Why not, or what it costs |
|---|---|
| Today's members | A trailer that is taken out of `parked` just after a theft would lose its page, and a redelivery would differ |
| Times of joining and leaving in the control tables, held against the alert's stamp | The control group and a shard have different clocks. An alert logged between a change's time and its arrival at a reader would be answered in two ways |
| A version of the tables in each entry, as zones have | Every entry and checkpoint changes form, and the tables would have to keep their history |
| **Each shard logs its own devices' changes among its positions** | One note for each member in the shard's checkpoint. Order in one log decides, so there is no clock to trust |

The control tables hold today's members, in 64 pages by slot, so a change of one device rewrites 1/64 of a group.
`GroupKeeper` compares pages with a shard's notes and logs the difference. A request waits up to 5 s for every shard.
Splits copy notes, and backups hold them, with no new code.

The store's pages carry no stamps, so the sieve runs in the shard's scan. What it leaves out still counts towards the
page's limit. Otherwise a reader of a small group would take an empty page for the end of the log.

## Joining

A shard lists visits in the order in which they ended, so one device's lie far apart. Carrying unfinished chains in the
cursor has no bound. Sorting everything has no bound either. A page therefore reads its shard's period again and keeps
the devices that come next by hash, which needs memory only for the page. A day's margin is read round the period, and
the few chains that reach beyond it are read again by device and zone.

## Locks

A check in the HTTP layer races with the admin's locking edit. The catalog's log already says which key made each
edit, so every replica decides there, in order.

## A sink for all operators

One operator's sink that is stuck keeps its alerts in a spool, and at the spool's limit that operator is refused. A
platform's sink must refuse nobody. It holds back retention for everyone up to one spool's bytes, and after that loses
alerts and pauses with the reason. Dropping at once would make a short outage of the receiver lose pages.

## Wrong guesses

- I took the admin key's id for `admin`. That is only the first key's constant in tests: real ones are `admin-SERIAL`,
  and the first test with a real node had the admin refused its own lock.
- I had erasure take a device out of its groups and no more. The shard's note of the former member still held its id.
- The step that ends an erasure also took the device out again, for the sake of restores. It would have undone a
  user's putting it back in the meantime, so it now does that only for restored orders.
- I expected every listed visit to have its zone's hours. In the combined fault test one had none, just after a compaction. With a `--backlog` of
  1 s, visits to jobs are logged up to 45 s after their ends, and so outlast their zones by that long. Tags and properties have always gone the same
  way. That is fixed, as below, and the test requires hours of every visit.

## A visit keeps its zone

A compaction's horizon went by when the oldest kept alert was logged, less `--backlog`. A visit that was logged later than that after its end named a revision which the next compaction dropped.
An operator that uploads a month's file once a month, with job zones and a retention of 35 days, would have lost most of its hours and customers before the visits expired.

| Option | Why not, or what it costs |
|---|---|
| The horizon goes by the earliest end of any kept visit | One tracker that says 2007, as after a GPS week rollover, stops every compaction for all operators until the catalog is full |
| Keep descriptions back to the horizon before last | It needs no scan, but the catalog is twice as large, and the first compaction frees nothing |
| Keep the old generation until no alert needs it | Backups and new nodes lack it, so answers would differ between nodes, and an operator's erasure would wait a whole retention |
| Copy the dropped descriptions to the control tables | A day's outage of one large gateway with job zones makes a million rows |
| **The horizon goes by the revisions that late visits name** | Each segment is read once, through its filters. The catalog can hold three times the retention at worst |

`NamedRevisions` goes by when the named revision ended, and not by the visit's time. So an old recording among zones that are still in force holds nothing back.
A visit holds the horizon only if it was logged within twice the retention and the backlog of that end. One that is later still is a backlog from before the horizon, which meets whatever is kept.
The bound was first once that time, but a recomputation can add a visit at the very edge of what is kept, and that edge moves with the segments.
Such a visit is kept for one more retention, so the horizon can trail by three times the retention and twice the backlog. That was checked against the manual by reading. The ages apply to positions and alerts, which do not wait for a compaction. An operator's erasure has a compaction of its own, which does not ask how far retention may go. Only the page on retention said too little.
A visit that is logged while a compaction is under way is not waited for. If it needs what is being dropped, it is older than the retention and the backlog together.
`TogetherIT` passed once with every visit required to have its hours.
The filters know only exits, so an enter or a linger counts if it shares a chunk of 32 records with an old exit, or is not in a segment yet.

## Past members are charged

Shards forgot a device's spells beyond 2,000, and an operator's former members beyond 50,000. A sink that was behind then lost their pages in silence.
Now nothing goes before its alerts do. The notes count against the node's memory and the limit `group_bytes`, at which devices can leave groups but not join them.
A note that holds 16 spells is put away under its last stamp, so each change and look-up reads one short note, and tidying only ever deletes whole ones.
A hundred thousand trailers that join and leave twice a day take about 5 MB a day. With no retention that meets the default limit in seven weeks, and an administrator must set one or raise the limit.

## Times

[billing-times.sh](experiments/billing-times.sh) loads 2,000 devices with 500,000 visits and a million alerts into one node, and times each request three times. The machine was busy.
The first column had two cores and the second five, so compare each with its own plain list. All are medians, in seconds.

| Request | First design | Now |
|---|---|---|
| All visits as CSV, which is the plain list | 3.9 | 3.4 |
| The same, joined into 168,000 stays | 12.2 | 7.6 |
| The first page of 1,000 joined | 0.19 | 0.19 |
| A group's 50,000 visits | 2.5 | 2.4 |
| Totals by zone | 2.6 | 2.1 |
| Totals by customer, joined, with free time and hours | 13.3 | 7.0 |
| The devices of a group of 100,000 | 6.3 | 0.03 |
| Saving a group of 100,000 through the command | 2.3 | 1.7 |
| Changing one of its devices | 0.19 | 0.15 |
| `waypost alerts`: all, out of hours, and a tenth of the devices | 5.9, 6.6, 2.9 | 3.9, 3.6, 1.6 |

A joined page first had its shard send every visit from its slot to the shard's end. Its cursor now says how many slots the last page took, and only about so many are sent.
The shard still passes over all of the period for each page, so joining costs over twice the plain list, and that factor grows with the period. A group's visits are also picked only after all have been sent.
Devices were first looked up one by one whatever the group's size. Above 2,000 the fleet is now gone through.

### Sending visits

A profile of the joined totals had a third of its time in the JSON that carries visits from a shard, and a sixth in listing a whole head for each step of 5,000. These are on one node of four cores, with the same data, as medians of three in seconds.

| Request | Before | Visits travel packed | And a head is read from the page's place |
|---|---|---|---|
| All visits as CSV | 3.0 | 2.2 | 1.5 |
| The same, joined | 5.3 | 3.7 | 3.2 |
| Totals by zone | 2.2 | 1.4 | 0.9 |
| Totals by customer, joined, with free time and hours | 4.9 | 3.3 | 2.9 |

A shard also passes over other slots' records before it decodes their alerts, which all three columns have. Joining still reads each record about four times, once for each page of its shard, and sends half as many visits again as it keeps.
Totals could be added up in one pass in each shard, with one open chain for each pair. That would take about as long as the plain totals, and needs a second path for the filters, so it was not built.

With 20 devices and 1,000 visits, each of these requests takes 23 to 41 ms, and each command 0.8 to 1.0 s, nearly all of it Java's start.

### Files as people save them

Of 45 re-saved variants of a group's file, one was misread: the closing line of a block of Markdown became a device. It is now refused, and an empty file is called that.
None of 61 variants of a table of zones with hours and locks was misread. The 24 that were refused had other text in a cell that must hold hours or a number, an extra row, or no rows.
