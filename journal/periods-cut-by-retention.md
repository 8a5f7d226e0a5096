# Saying that a period is no longer whole

Subject: History and backups. Status: current.

After `--max-size` had dropped alerts, a month's visits came as 688 of 3,296, with exit 0 and no sign. That is an invoice cut to a fifth.
Retention goes by arrival, and a query goes by the devices' own times, so a shard did not even know which periods it had cut into.

| How to know | For | Against |
|---|---|---|
| The arrival of the newest dropped segment | Free | A month that was imported today would mark everything before today. So would one dropped operator's history for all the others. A fast clock's rows would be missed |
| Keep each operator's latest time in the segment's directory | Free at the drop | A new segment format that all replicas must write alike, and old segments still lack it. Worth doing when that format next changes |
| A few stretches of dropped time for each operator | Exact for months that were imported out of order | Wild times fill the list, and merging the nearest stretches then marks the present for good |
| **Read what is about to go, and note each operator's latest time** | Exact, and works on every release's segments | The owner decodes each position once more |

The notes are logged before the retention, so a failure between the two can only mark too much. Three cases fall back on the arrival time, for every operator:
drops by an earlier release, a damaged segment, and all but the newest 256 MiB of one drop. The last matters because a shorter retention is how an administrator frees a full disk,
and it must not first read a year of history.

One wild time, such as 2099, would have marked every period for ever. I first meant to clamp it to its arrival plus a day, but then a cluster that keeps an hour
would refuse every query for as long as one tracker was faulty. Such times are now left out.

The check runs after each step of a query, not before it, because retention goes on during a long export. It asks every shard, or one for a single device.
Its cost, and that of the extra decoding at the full load, have not been measured.

`--max-size` now takes positions before alerts, since a bill needs the visit and only a dispute needs the track. With no age for alerts they can in the end take all the room.

`DroppedPeriodTest` and `ExpiryTest` hold all this.
