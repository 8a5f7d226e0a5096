# Near an edge, wait and date back

Subject: Jitter and alerts. Status: current.

## Problem

The rules scored about 1 wrong visit in 10,000 on `day`, whose zones stand apart and whose trucks park in the middle. On `rough` (seed 1, scale 0.001, 2 h)
they billed a stop among 4 m bays once in 14% and 3% of cases at 3 m and 5 m of drift, fired a linger for 91% of trucks parked 10 m outside, and had 5% and 17%
of trucks that passed 6 m outside arrive. Stale and spoofed fixes gave more than one wrong visit for each clear one.

## The design

All three yard faults are one: a transition was logged from a place that was within its own error of the edge. So the filter now gives an estimate with an error,
which shrinks as a device stands, and such a transition is *tentative*: a node that remembers the position where it began. A later place bears it out or forgets it.
Pairs stay as they were meanwhile, so edits, queries and the log's invariants did not have to learn of a third state. Tentatives share the suspects' timer and
rehearsal, so a silence that raises no alert still leaves no trace, which promise 6 needs.

Considered and not built:

- **Holding the position**, as for a glitch. It holds every zone's alerts: the yard's enter would wait five minutes for the bay's.
- **An unlogged episode.** Each of the dozen readers of episodes would have had to skip it.
- **A zone property for bays.** The default has to be right. Bays are found from shape: narrow, small, and beside another such zone rather than over it.

## What each rule costs

`day`, scale 0.02, seed 3, 108,550 clear visits, unless it says otherwise. Delay is from the true crossing to the deciding position.

| Rule | Gain | Cost |
|---|---|---|
| An enter under 1.4 sigmas deep waits | False arrivals 5.4% and 17% to 0.0% and 0.5% | Brief passes found 99.87% to 99.83%. Enter delay p50 4.1 to 5.3 s, p99 45 to 65 s. With the next rule, 1.5% of the engine's samples |
| An exit within the margin, once the average is 6 m and 2.5 errors out | False lingers 91% to 0.2% at 3 m; 85% to 2 to 5% at 5 m | A linger 2 to 6 m outside may wait 20 minutes. A 20 m receiver with no accuracy flapped at a dock in 20 runs of 300, until averages with a sigma over 9 m were barred from it: 8 |
| One bay a stop | Billed once 14% and 3% to 100% and 99%; right bay 76% and 54% | The enter waits up to 5 minutes. One more look for small zones a stop, skipped where the clearance shows none |
| Frozen, resent and impossible positions | Those three quirks of `rough`: 6,206 wrong of 5,299 to about 1 | Two words a device. 326 of Warsaw's 647,149 positions are taken for resent |
| Braking along a line is not held | A third fewer alerts wait. Enter delay p50 5.3 to 3.2 s, p90 19 to 9 s | 0.37 to 0.55 wrong per 10,000, which is two visits |

Five minutes is needed, not only allowed. Drift that fades in 120 s leaves a mean over 300 s with 0.71 of the error, and that is right in 65% of stops at 3 m.

## What went wrong on the way

**Dropping every shallow enter.** The first rule forgot a tentative enter when the next place was outside. The simulator was content, but Warsaw's buses report every
10 to 30 s and cross a 40 m circle in one position: 12% of their visits and 625 deep ones vanished. A pass *through* has a way in or out that goes deep, and a pass
*along* has not, so a few points of each are now tested.

**The crowded port.** A truck there crosses 17 edges a step. Measuring to each took a position from 3.2 to 10.2 µs. In more than 32 zones, only those up to 300 m long are now
measured to, which left it 55% dearer than 0.1.0, and only those up to 60 m if its error is over 6 m, which left about 20%. So a truck in the port can still arrive falsely at a large zone.

**A glitch at the seventh position.** One port truck whose track lacked one sample made 63 of a run's 92 mistakes. Three samples now do for holding a jump, unless the places look typed.

**An exit for anyone outside.** Letting any standing device's average exit from the margin gave the fewest false lingers (0.0% at 3 m, every 5 s), but parked receivers whose
noise was underestimated flapped: 275 wrong runs against 212 over `JitterTest`'s situations. The device must now have been moving, creeping or standing for under 3 minutes.

**Order of a box search.** Bays that are drawn over one another were entered in the order that the index gave, which differs between replicas. Four seeds in 200 of the replica test showed it.

**An edit among suspects.** A pair that an early edit had settled was taken for one whose enter was being withheld, and never entered. One seed in 2,800 of the model test showed it.

## Noise, again

A Warsaw bus learned margins of up to 93 m. Three things fed one another: the bends of a road, which at one position in 15 s are larger than any noise; each departure from a
stop, which was a third of all standing samples; and a threshold for standing that grew with the estimate, until steps of 100 m counted.

| Estimator | Warsaw's margins: p50, p99 | Deep visits kept, of 112,210 | Flaps left, of 1,435 | Wrong runs of 300 on the edge: 20 m, every 60 s |
|---|---|---|---|---|
| 0.1.0 | 16, 41 m | 111,787 | 10 | 59 |
| The shorter of two slow steps that turn sharply; moving samples fade beyond 10 s; two quiet steps shrink it | 10, 23 m | 112,018 | 13 | 59 |
| Also an allowance while samples are few, from the second sample on | 11, 28 m | 112,015 | 14 | 3 |
| The same from the fourth, so that made-up trips are left alone (kept, with later changes) | 12, 33 m | 112,004 | 12 | 23 |

The last two rows have a 4 km approach, and the first two 1.5 km. The two more flaps are real excursions of 40 to 70 m, which the inflated margins had hidden.

The step after a sleep was also learned as noise, since the step before is scaled to its duration. That alone was a third of what remained wrong on `rough`.

## The last flaps, and what is left on `rough`

Warsaw's 12 flaps were not all long excursions. Half went 16 to 25 m outside, and in some a single position jutted out and the next turned back: a glitch too small, or too near a
departure, to be ruled one. Such a position is already held, so its successor is known for nothing. It is now believed with a margin as wide as it juts out, up to 40 m (the only cap tried).
That leaves **9 flaps, with the same 112,006 deep visits**. The nine look like real loops and turns.

Eight runs of `rough` (scale 0.002, 2 h, seeds 11 to 18) had 70 wrong visits, 1.70 per 10,000:

| Kind | Visits | Outcome |
|---|---|---|
| A glitch is the last thing sent before a sleep | 20 | Stays. The contract has a held jump believed once the device goes quiet |
| A glitch on waking | 9 | Stays. The next position is 5 s away, and the alert is due by then |
| Others, mostly a glitch while braking or turning | 21 | About half are gone. A step that is longer than the reported speeds allow now counts against the story that it is true |
| Missed. The four that I read crept into the zone in a queue, and their average trailed outside | 6 | Stays: see below |
| A fix freezes on a glitch | 5 | Stays. With no speed it looks like a made-up departure |
| A split at a yard. The two that I read had 5 m of drift, and entered for a position or two while leaving or passing | 5 | Stays |
| A glitch among resent fixes | 4 | Not worked on |

The two rules together leave 59, or 1.50 per 10,000, and the worst seed falls from 2.32 to 1.99. I did not measure them apart. `day` (scale 0.005, 1 h, seed 21) went from 0.46 to 0.35, which is one visit,
and `port` (scale 0.002, 20 minutes, seed 22) stayed at 0. Both rules run only on a window of held positions. A run has about 55,000 clear visits, so 11 or 12 mistakes break the limit of 2. With a mean of 8,
chance alone does that to about one seed in seven: **the limit does not hold on every seed.** The unused seeds 8101 to 8104, scored once, gave 1.49, 0.89, 2.60 and 1.85, whose mean of 1.71 shows no gain.

**Restarting the average at a step of four sigmas** (`experiments/move-up-in-a-queue.patch`) was meant for the queues. Missed visits fell from 6 to 4, but the total rose from 59 to 60, stops billed twice from 13 to 16,
and Warsaw's flaps from 9 to 10. It was dropped. Two ideas were not built. Adding the noise to the default margin in quadrature would widen it for hand-written trips too. A tentative exit just beyond the margin would delay ordinary exits.

## CPU

Each build had its own class loader in one JVM, and they took turns. The filter alone, on rows in the cache, takes 70 ns a position against 61 under 0.1.0's rules. The whole engine on `day` at scale 0.02 took
418 ns at best against 377 for 0.1.0, and on the port alone 3.6 µs against 3.1, on a busy machine. On a separate one the medians of 11 were 539 against 499 ns, and 5.6 against 4.4 µs. Those include metering and a row of 31 words in place of 28. **The aim of costing no more is missed.**
An ordinary position allocates nothing: all allocation is 46 bytes a position against 45.

I guessed that the filter's cost was mispredicted branches, since noise decides them. Taking six of them out (`experiments/branch-free-filter.patch`) gave the same checksum and the same time.

## Rules that lost

| Rule | Why |
|---|---|
| A jump followed by its exact repeat is stale | It is also what a made-up departure from a noisy stop looks like. It was kept only for a receiver that reports a speed of about 0 |
| Believe a departure that the reported speed explains | 0.5% fewer alerts held. Not worth a rule |
| Restart the average at each drag | Two fewer missed exits in 108,550, but more flaps for poor receivers (224 against 203) |
| Learn only from the part of a turn that is across it | 243 wrong runs against 197. It stays as a cap, since going out and back along a line is no noise |
| Drop any repeat of a recent place, on the track too | 1,551 real positions of receivers with a coarse grid. It must now be 3 m off |
| Remember a glitch as the newest place | It made the next resend look like a recording played backwards |

## Still weak

- Independent noise of 2 m at one position a second is taken for drift of 14 m. A tenth or more of such trucks parked 10 m outside get a false linger, so `YardTest` has 1.5 m at that rate.
- A 20 m receiver with no accuracy flaps in 8 to 14% of stops on an edge at one position a minute, by the length of its approach, and in a quarter at one an hour. With an accuracy it does not.
- A truck that crawls into a bay may be dated from a few metres before its mouth: 10 s early in 1 of 1,000 with exact positions.
- At one position in 30 s, `day` has 26 wrong per 10,000, as it had before: a glitch while turning cannot be told from the turn.
- An old fix from further back than eight places is caught only as a glitch.
- An enter that is dated back across the end of an outage is not amended by that outage's late backlog.
