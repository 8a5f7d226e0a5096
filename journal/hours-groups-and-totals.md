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
  way. The test now requires hours of every visit from `complete_from` on. A later run printed eight or more such visits, all to jobs and all from before `complete_from`.
  The full cure is a horizon that goes by the earliest end of any kept visit.

## Left open

- Notes of members are charged to no operator's memory. Their number is bounded, but former members only for each shard and once a minute.
- Past those bounds a former member's old alerts stop passing the filter. Refusing the change would be safer for a sink that is behind.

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
