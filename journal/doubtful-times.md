# A time that is in doubt dates nothing and erases nothing

Subject: Membership and upgrades. Status: current.

## Problem

Three earlier fixes made a majority of clocks decide the time. Two faults were left.

A reading was a point: what the answer said, at the moment when it was read. A node that was starved for 7 s read two answers late,
found itself outvoted, and dated fixes up to 7 s in the past. Owners did the same with their followers' reports. We had even seen that, and had
written a special case for it ("votes that come late seem to set the time back for a moment") instead of asking why they could.

And where a vote cannot be right, as with one slow clock beside a dead node, retention believed the stamp and erased new rows.

## Readings

| Option | Verdict |
|---|---|
| Take the middle of the round trip, as NTP does | Still 3.5 s wrong after a stall of 7 s |
| Drop a reading whose round trip is long | Over a link that is always slow a new owner never hears a majority, and logs nothing |
| Each clock votes for the time nearest our own clock, of those that it may show | A node whose own clock is an hour slow is then 7 s wrong after such a stall |
| **The same, nearest to the time last agreed** | Chosen. A wide reading changes nothing, but still overrules what its width cannot explain |

Only the last was built; the figures follow from the definitions. A node's own clock is read the same way, between two readings of the monotonic
clock, since a thread can be starved there too. An entry is dated after its batches have been taken, and not at the start of the owner's turn.

The catalog's clock is set back only if most clocks have borne out the time within the last 2 s. A stall of over 60 s could have triggered that before.

A machine that was suspended wakes with a wall clock that has leapt and a monotonic clock that has not, so its last agreed time is the wrong one.
From inside, that looks just like a wall clock gone wrong. A node that sees its clock leap now votes again before it dates a fix or an edit.

## Doubts

The true time need not be decided. The shard goes on by the earlier clock, and logs a note: rows from this stamp on may have come up to so much later.
The first entry that most clocks bear out closes it, and bounds the error by its own stamp. Retention counts age from the latest time that is possible.

| Option | Verdict |
|---|---|
| A flag in each entry | A new format, and segments would have to keep it |
| A span that is only open or closed, with no size | One clock 3 s out beside a dead node would stop retention altogether, `--max-size` too |
| Count no leap forward as age, for any row | Sound if the clocks were slow, but a cluster that was suspended would keep everything too long |
| **A span with its greatest error, in a note** | Chosen. Notes already reach successors, both halves of a split and backups, and 0.3.0 carries them unread |

When an owner comes to believe a leap forward, it notes the 3 s before as in doubt, which covers rows that came before its followers had told it.

On three real nodes, two days passed for two of them while all were down, and the third came back with one of those. Of 80 positions sent then, under a retention
of a day, 0.3.0 had 20 left soon after the last node returned. This design kept all 80. Two days later 60 were gone, and the rest probably lay on shards owned by the slow
node, which goes by its own clock if that is earlier.

## Two cases that were left at first

An owner can be replaced in the 1.5 s in which a leap settles. Its successor sees only a last stamp that is long ago, as it does after any pause.

| Option | Verdict |
|---|---|
| The old owner logs the doubt as soon as it sees the leap | It can still die first |
| Every new owner doubts the last 3 s by the whole gap | After an outage of two days, the last segment of every shard would stay two days too long |
| **Only if the time is ahead of where its own clock was heading when its process started** | Chosen. That holds if its own clock leapt, or if it hears one that did, and one of the two is true of any majority |

A node whose first vote was tied dated a fix with neither time nor `seq` by its own clock. It now answers 503, and the tracker sends the fix again. That alone would have made such fixes
depend on the catalog group's nodes, so the node's neighbours may decide the first vote too. My first version voted within the request, which runs on the event loop.

## What is left

- If most clocks are wrong together, or leap while their processes restart, nothing shows it.
- Where every voter answers and they are split evenly, as two nodes can be, the earlier clock dates such fixes on all nodes. No later answer could break that tie.
