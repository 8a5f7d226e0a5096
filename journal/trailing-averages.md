# An average that trails, a linger just outside, and leaps

Subject: Jitter and alerts. Status: current.

[jitter.md](jitter.md) and [yards.md](yards.md) have the filter and the waits near an edge. Release 0.3.0 left five kinds of wrong answer in them.
I first widened each known failing test into a sweep over rates, depths and noise (`experiments/FilterSweeps.java`). Most were far commoner than their one test had shown.
Tuning used seeds from 100,000 and the fleets' seeds 101 to 104. `experiments/filter-switches.patch` has every option below behind a switch.

| Sweep, on unused seeds | 0.3.0 | Now |
|---|---|---|
| Rolls 5 to 12 m in, sends one position and switches off: 72 kinds, 1,000 each | 15,479 missed | 1,629, of which 1,502 have 2 m of drift |
| One glitch of 15 to 35 m among a tracker's first dozen positions: 48 kinds | 2,162 wrong | 6 |
| Creeps 50 m in with 3 m of white noise, at 1, 2, 5 and 15 s: of 1,000 | 768, 603, 252, 2 missed | 0, 0, 1, 0 |
| The same, 20 m in | 999, 957, 941, 130 | 1, 12, 153, 34 |
| Parks 10 m outside with 5 m of drift, at 1, 5, 15 and 60 s | 6.8, 3.0, 3.9, 6.3% false lingers | 0.3, 0.8, 0.4, 1.3% |
| `rough`, seeds 901 to 904: wrong per 10,000 | 2.15, 1.44, 0.70, 0.84 | 2.15, 1.44, 0.87, 0.84 |
| Its false lingers at 5 m | 2.4 to 4.4% | 0 to 0.5% |
| `day`, seeds 901 and 902; at 30 s; at 60 s | 0.24, 0.12; 2.48; 9.21 | 0.24, 0.12; 2.32; 9.09 |
| `port`, seed 901 | 0.20 | 0.25, which is one visit more |
| Warsaw: flaps left; deep visits kept | 9; 112,057 | 8; 112,055 |
| `JitterTest`'s situations, 21 receivers, 1,000 runs each | 613 wrong | 649, before narrow zones were exempted. Nearly all of the rise is the 20 m receiver with no accuracy at 60 s or slower |

## Rolling in

A slow step passes for standing, and the average then lies up to its leash of 8 m behind. Three different steps do that. The counts are of 28,800 tuning runs, from 5,857 missed.

| Change | Missed | Cost |
|---|---|---|
| Begin the average anew at a stop's first step | 4,456 | It throws away a sample: the right bay at 60 s fell from 72.6 to 69.1%. Lost |
| Keep that average, but report the position for that one step | The same gain | None measured. Kept |
| Also begin anew if a stop's second or third step goes on along the line | 2,879 | Poor receivers' wrong stops, with the first row: 868 to 900 of 24,000. Kept |
| Also begin anew at a step of 4.5 sigmas that ends 6 m and 3 sigmas from the average, where it had to be 15 m | 590 | Kept. A quiet receiver's gate narrows to 6 m, so that a small glitch is held and not taken for such a move |
| Never begin anew, and report the position in all three cases | 913 | The next position takes the truck back. With two positions from inside it missed up to five times as many. Lost |

A new average used to count its one position twice. It now counts it once.

The glitch of a new tracker was simpler than it had looked. A jump from places that already wander was held only within 20 s, and only if a turn had been seen. It is now held at up to 66 s, whenever the last step was under 8 m.

## White noise

Steps of white noise look like those of far wider drift: 3 m at one position a second implies 22 m, and a leash of 66 m. What tells them apart is that white noise turns back. A counter in spare bits sums how much each step undoes the last.

| Use of the counter | Creeps missed, of 9,600 | Cost |
|---|---|---|
| None | 5,420 | |
| Lower the estimate of drift | 279 to 378 | Each false alarm narrows the margin: an 8 m receiver at 1 Hz flapped in over half of its stops. Lost |
| Report the position when it is 8 m from the average, and widen the margin by as much | 156 | No flaps, and I took it for free. `rough` then went from 1.8 to 6.0 wrong: 5 m of drift passed for white, and trucks parked 10 m outside entered. Lost |
| The same from 16 m, with a higher toll | 309 | False visits of trucks parked two sigmas outside: 208 to 220 of 12,000. Kept |

## A linger just outside

I expected the cause to be the threshold at which a wait of 20 minutes ends. Lowering that helped only at 1 Hz. In most failures the wait had been cancelled: one place fell just inside, mostly while
drift passed for a queue, or a young average came within 2 m of the edge. Lingers are of 12,000 runs at four rates, and flaps of 36,000 stops on an edge or at a dock.

| Rule | Lingers | Flaps |
|---|---|---|
| 0.3.0 | 599 | 309 |
| Any standing device may begin to leave | 172 | 501 |
| The same, with an exit at 3 errors in place of 2.5 | 354 | 301 |
| The wait outlasts a place that is barely inside, is cancelled only by a sure average, and may begin among a stop's first 20 positions | 71 | 372 |
| The same with an exit at 2.75 errors (kept) | 89 | 304 |

Judging a stop by its last average as it ends gave the fewest lingers, and five times the flaps, since a false queue ends a stop too. Beginning among 20 positions at first split 3% of stops in a bay at 60 s, so narrow zones are exempt.
The price is delay. On `rough`, an exit's p99 rises from about 280 to 350 s. One receiver, with 5 m of drift at 5 s, flaps on an edge in 0.7% of stops where it did in 0.2%.

## Leaps

A jump of 20 km was dropped until the device could have flown there, so a spoofer 30 km away was believed after 100 s, and one 12 km away at once. Now the leap and all after it are held, among the suspects, for 15 minutes.
Holding only the leap would have been cheaper, but a true leap would then lose every visit of that quarter of an hour. At most 1,024 are held, and they count against the operator's memory.

The test for coming back cannot be "within reach at 300 m/s", since the false place itself soon is. The device must be within reach by road, and nearer to its track than to the false place, or have leapt again.

Single fixes back at the depot, at one a minute, are slower than 300 m/s. Holding every surprise at that rate had cost 1% of brief passes. Holding only a step that is 10 m/s faster than the last costs none, and a fifth more alerts wait for one position.

## CPU

The filter alone, on 772,000 positions of `day` with each build in its own class loader and taking turns, takes 70 ns a position at best, against 68 to 71 for 0.3.0. Its state is still eight words.
Merely dropping the older rules gave 64 to 68, so the new rules spent that gain. The whole engine was timed only on a busy machine, where three pairs of runs differed by -18, +11 and -13%, which settles nothing.

## What was left

- At one position a minute, 7 to 9 visits in 10,000 are wrong, and at 30 or 40 s one call in 20 at a dead end is dropped. Each trades against the other, so tests now hold the rates.
- A poor receiver that states no accuracy still flaps at slow rates. An operator's default accuracy cures that. It is kept in the catalog, like `strict`, and not written into the rows, which stay as they were sent.
- The engine and its reference model disagree in about 1 story of 1,000, before and after, mostly over a presumed enter among bays. Seeds 303450 and 305850 show it.
