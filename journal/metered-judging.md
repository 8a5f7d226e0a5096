# Metering the judging

Subject: Waits and overload. Status: current.

## The problem

An ordinary key saved 50,000 identical zones and posted 3,000 positions inside them, 83 kB. That is 150M enters and 150M open pairs, 1.2 GB at 8 bytes
each, in one entry. Every replica ran out of memory, and did so again at each restart, since the entry was in the log. The same comes about in three other ways,
none of which has a large request: the zones come after the positions (the sweep), the positions are held and their waits end together (timers), or one device's
long backlog is released at once.

The positions are acknowledged, so none may be skipped, and replicas must put off exactly the same work.

## What was chosen

The owner logs an allowance with each entry. Each operator may spend it on alerts, wakes and held positions. What is left goes to its arrears: rows to a
queue, with the wall clock and catalog version of their arrival, and timers and sweeps to a set of overdue devices. While rows are queued its clock stands
still, and admission leaves its batches waiting. A release that runs out midway needed no new state: held positions with no gap in front of them say it.

Open episodes have a fixed room on the heap. Beyond it the least recently changed are packed, at about a byte a pair, into the mapped files that held positions
use already. Checkpoints refer to those blocks. Which are spilled differs between replicas and cannot show.

## Options that lost

These were thought through and not built.

| Option | Why not |
|---|---|
| Refuse before the acknowledgement, by the position's cost | The owner would look every position up twice, and it does nothing for zones that come later |
| Count the index's work | It differs between replicas: clearances and tiles are caches, and a node may hold later versions |
| Check the credit before each position | Rows go in groups of 128 and two passes, and which reach the second pass depends on those caches. A first pass cannot be undone without copying every row |
| Check it between groups only | One group is 6.4M alerts among 50,000 zones, and more than a heap among 2M |
| Let the operator's clock follow the head of its queue | The next piece nearly always starts in the tick that ended the last, so the clock could not move without ending a wait early. Since admission stops while there are arrears, the queue empties often enough for a clock that simply stands |
| Stop an operator that has too many open pairs | Deleting its zones would then relieve nothing, since the sweep that closes pairs is stopped too. Opening costs it 100 times more, and closing the same as ever |

So what differs between replicas goes through the log. The catalog notes operators with a cell of 8,192 zones or more. The owner logs a price for each, from
the cells under a random sixteenth of its rows, and their positions go one at a time. A price for each operator from its fullest cell alone was the first idea: one
busy port would have throttled 2M devices elsewhere.

## What the tests found

`MeterTest` runs seeded stories with allowances of 1 to 200 against an unmetered engine, and two metered replicas against each other with restarts, spilling and
retirements. At 150 seeds it found that a retired device that came back could meet an older revision than it had left under. It now keeps the time of its view. 400 seeds pass.

The digest took in eight devices' episodes at each tick. With 50,000 pairs each, that would have unpacked 400,000 pairs ten times a second on every shard. Above 2,048 pairs it
takes the count.

## On real nodes

`AbuseIT`, on virtual machines with a core for each of three nodes and 2 GB heaps. Each figure is the p99 of a second operator with 24 devices, in ms, over one run of 40 to 90 s.
So it is about that run's worst half second. The target is 1,000.

| Abuse | First | Same, with G1 | Pins spilled | Crowded operators yield | Last, after 90 s of idling |
|---|---|---|---|---|---|
| 50,000 zones, then 3,000 positions | 2,610 | 1,805 | 2,239 | 1,393 | 1,263 |
| The zones after the positions | 16,518, unfinished | 12,027, unfinished | 16,370 | 2,620, unfinished | 2,541 |
| New device ids, until refused | 997 | 1,450 | 1,545 | 1,436 | 1,685; 1,816 and 2,103 with no idling |
| Counters that skip by 10 | 368 | 669 | 563 | 819 | 972 |
| Counters that skip by chance | 693 | 1,018 | 831 | 1,042 | 484 |
| 60 exports | 368 | 773 | 445 | 679 | 364 |
| 3,000 slow feed readers | 1,493 | 1,150 | 1,919 | 2,308 | 1,796 |

- **The unit tests missed 10 GB.** The sweep pins each pair that it changes, in a `TreeMap`. Only pairs had been bounded. Many pins now go to the spill too. The same
  search found that a remembered outage keeps a record for each zone entered since, so beyond 16,384 zones it is forgotten.
- **We then blamed the 16 s on the pins, wrongly.** It stayed. An alert takes 43 to 111 ns from a position and 360 ns from the sweep, and a cold node spends 35 to 56% of its one core
  compiling. Each entry got its full allowance however slow the last had been. Crowded operators now follow the readers' share, which halves while the process uses over three quarters of its cores.
  That costs them: 150M enters take about 3 minutes in place of 1, and 7 from the sweep.
- **A position with no alert is not cheap.** Stepping into the margin of 50,000 zones took 6.5 ms. The price went from a sixteenth of the zones nearby to a quarter.
- **One core means the serial collector**, with young pauses of 250 to 550 ms while rows are being added. G1 was better in three rows and worse in four, so nothing changed.
- **Idling first does not help,** since the abuse's own paths are what is cold. After a restart, the same stacked zones gave 315 to 345 ms over the minutes until they were done. Querying devices with 50,000 episodes straight after a restart gave 503 to 2,480.
- **The slow readers' stall is not explained.** A shorter burst and a higher price changed nothing that we could tell. We suspect the 3,000 connections themselves, on the one event loop.
- **Two runs failed at a restart with "address already in use".** The machines' ephemeral ports began at 16,384, inside the range that the tests choose from. `FreePorts` now reads where they begin.
- **A device was first counted at 720 bytes and more,** with a snapshot's copy. With a 6 GB heap that refused the largest operator of `all`. Only a shard or two is copied at once, so it is 490.
- **Reserving a whole page first refused quiet operators** that asked for `limit=50000` of a few rows. Pages are now fetched in steps.

## Devices that were set aside

A device whose judging threw was never judged again, and its episodes never closed. It now forgets its place and keeps the rest, and its next position is located from
scratch and compared with its open episodes. Doing that at once, at its last place, was the simpler way, but the fault may have come after alerts of a later
position, and exits at the earlier one would go back in sequence.

## What is not bounded

- One position is one step. Among 2M identical zones it raises 2M alerts at once.
- A late backlog is looked through in one step, so one that raises over 250,000 alerts gives no late visits.
- Alerts take disk at the metered rate, with no quota of their own.
- Sinks are not paced as readers are.
