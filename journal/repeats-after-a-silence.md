# Repeats after a silence

Subject: Order and clocks. Status: current.

## The problem

A tracker restarts its counter and its clock from the same values, loses its first 32 positions, and sends the next in a batch. By number and time they are a retry.
[Vetting](looking-up-each-position.md) dropped those within 32 of the old count's end, and those beyond 256 in one batch.
The fix left to try was to look up every repeat that ends a silence. We feared that it would stall a reconnect storm, and had not measured that.

## The measurement

One engine and its real archive took 10 minutes of 10,000 devices, at one position in 5 s. After 5 minutes of silence, each sent some old positions and its 60 new ones.
A look-up took 0.45 to 0.67 ms of CPU once warm, with the archive in the page cache. The table counts the devices whose new positions waited for one.

| Design | A retry of the last 10 | 20 from the middle, then a live position | 20 from the middle, then the backlog oldest first | Second counts that are heard, of 6 |
|---|---|---|---|---|
| Before | 0 | 0 | 0 | 1 |
| Look up every repeat that ends a silence | 10,000 | 10,000 | 10,000 | 5 |
| Look them up unless they prove to be a retry | 0 | 0 | 10,000 | 5 |
| That, and a second count may pass the first one's last number | 0 | 0 | 10,000 | 6 |

The second design is one more condition in `Vetting.doubts`: `|| endsSilence(position, costs)`. It took 4.6 s of look-ups where the whole storm otherwise takes 0.35 s.
A node has one thread for them, so by arithmetic the last of 100,000 devices would wait 46 s. The fear was right.

## What we kept

A repeat is set by, and two things clear it with no look-up.

- **The device's last position comes again, at the very same place.** A sender retries all that was not acknowledged, so a retry has it. A second count is elsewhere by then.
- **The next new position has kept our time.** A clock that restarted is behind by the whole first count.

Otherwise five or more are looked up before the count goes on, after a minute, or at 4,096. Any number are if the last `seq` comes at another place.
The price is the table's third case: a replay that stops short, and then a backlog oldest first. Nothing but the places tells that from a second count.

We then dropped the need for a silence, since a restart in the middle of a batch has none. Any repeat that is over three behind is now set by.
The 20,000 journeys from `-Dseed=11000001` have the same 2 wrong as before, and the same 6 on the streets.

## What went wrong on the way

- **A shard could hang.** A copy that had been looked up could be set by again, and only its hash among the latest 256 ended that round. A history of 300,000 rows that came twice did not end in 5 minutes. A position that has had its verdict is now never set by.
- Copies that were looked up were counted twice in `duplicates_total`.
- Every design lost the position with the old count's last number and time, which went to the front as a tie. It now goes to the held count that leads up to it.

## What is left

A few positions with the number and the time of judged ones, and no other sign, are differing copies by definition: up to four, and the old count's last four.
Telling those would take a look-up for each ordinary repeat, or about four cores at 8,000 a second.
