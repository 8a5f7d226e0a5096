# What one judgment of live traffic costs

Subject: The engine's state and speed. Status: current.

The new order stage and mending had made the engine 60% dearer than that of 0.3.0, on the same traffic. This entry wins back two fifths of that, with the same alerts. The aim was to go below 0.3.0, and that is missed.

## How it was measured

`experiments/one-judgment/Duel.java` holds 160 s of `day` for one shard of scale 1: 333,000 devices, 67,000 positions a second, seed 7. Several builds take turns on one thread, a second each. It gives the thread's CPU time, a checksum of the alerts and the digest.

| ns a position, decoding included, two duels of compiled builds | 0.3.0 | Before | After |
|---|---|---|---|
| From 90 to 160 s | 492, 499 | 796, 786 | 671, 660 |
| The first 10 s | 1,708, 1,498 | 2,355, 2,238 | 1,949, 1,712 |
| Bytes allocated | 21 | 158 | 75 |
| Capturing a snapshot, in ms | 17, 18 | 64, 64 | 50, 54 |
| Its size in MB | 37.7 | 55.6 | 53.8 |

The machine was busy. One build took from 616 to 830 ns in different duels, and builds in one duel differ by about 3% for no reason. So small gains were read from profiles, scaled by parts that had not changed, and are rough.

The 688,942 alerts have the same checksum after every step. The digest is the same too, but for the step marked below. `rough` and `port` were compared afterwards, as told below.

## Where the time went

Of 100 positions, 21 needed the second pass, 4.6 followed a suspect, 1.0 was a repeat, 0.8 were held, 0.6 ended a gap that was given up, and 0.1 was a straggler.

I guessed that devices stay off the first pass for a minute after a gap, and that allocation was dear. Both were wrong. They stayed off it for four positions, and in a late profile the collector took 1% of the engine's time.
The cost was in cold memory and cold code. A device with a gap has some thirty objects, five references deep. And **the one straggler in a thousand took a tenth of all the time**, about 85 µs each.

A rare path gets dearer as it gets rarer. When four stragglers in five had left the long way, that way still cost over half as much. So a short cut pays fully only if it takes nearly all cases.

## Each change

| Change | Its own gain |
|---|---|
| Read ledgers and outages ahead, a depth at a time, for both passes and the timers | 821 to 778 ns |
| The four positions after a gap finish in the first pass. Usage is counted again only for extras that were opened | 778 to 774, within the noise |
| An operator's delays are looked up once a tick, and an ordinary step builds no `Rhythm` | 774 to 765, and 31 B. The harness has no delays. In a cluster's profile the look-up was a further 1.4% of the engine |
| A repeat of the last position is known from the row. A mended straggler closes its hole, and is neither placed nor read again | 871 to 830, and 25 B |
| Any other lone straggler goes to its hole with no search. A gap is given up with no streams and one shared buffer | About 20 ns together by the profile, and 11 B. A duel could not tell it from noise |
| A first position with `seq` 0 or 1 needs no ledger | The first 10 s: 2,381 to 1,766 |
| A repeat of the three before the last is known from the row | About 15 ns by the profile, and 12 B. The digest differs, since such a device is no longer busy until its next position |
| A mended straggler is read again only if it may begin a visit | About 5 ns by the profile |
| A snapshot reads extras ahead | Capture 108 to 94 ms, in one duel |
| Unset deadlines take a byte, and empty lists are not iterated | 55.6 to 53.9 MB |

The earlier repeat needs care. `Hearing` notes seeming copies, because a device whose counter and clock stick sends nothing else. So the short cut also asks that the filter knows the place. `StragglerTest` fails without that.

## What lost

The patches are beside the harness.

| Idea | Result |
|---|---|
| Sort the first pass into 65 kinds, by accuracy, interval, held places and gaps, for the branch predictor | 719 to 759 ns. It would also need a guard for two positions of one device |
| Sort the second pass into eight kinds | 830 to 822 ns, which is noise. It changes the order of alerts, by what differs between replicas |
| Write varints with no loop | 5 to 10 ns a position in `varint` |
| `-XX:InlineSmallCode=1000`; also `FreqInlineSize=120` and `LoopMaxUnroll=2` | About 6% and 11% slower once compiled, in one run of three processes side by side |

## The roofline, and what is left

Decoding a row and finding its device take about 60 ns here, and the filter 100. With about 25 for the rest of the first pass, and 50 for reading the zones of one position in six, I estimate a floor of 250 ns under these rules. We are at 2.7 times that.

| Share of a judgment, roughly | |
|---|---|
| Zones: reading ahead and searching | 17% |
| The filter, in the first pass | 16% |
| Gaps: holding, giving up, following, expiring, and reading them ahead | 17% |
| Edges, docks and episodes | 11% |
| Decoding, and finding the row | 10% |
| Ruling on suspects | 5% |
| Stragglers | 5% |

No method has over 3% of its own. These were not tried, and their gains are estimates:

- A small gap is remembered twice, as an `Outage` with its outset and following positions, and as a `Retrace`. One record for both would save 3 to 5%, and about 6 MB of a snapshot.
- `PointSearch` scans again the cells that `Lookahead` has just scanned: 2%.
- More than half of the timers that fire find nothing due: 1%, less the cost of moving them.

## The same alerts on other workloads

A build from before these changes met one from after them, on 160 s of a fortieth of scale 1 with seed 7. The later build also has the short ways of `uploads.md`.

| Workload | Alerts, in both | Checksum, in both | Bytes allocated a position, before and after |
|---|---|---|---|
| `rough` | 193,543 | a06d445a | 443 and 336 |
| `port` | 531,789 | acfcaffd | 177 and 88 |

The digests differ, as they do on `day`. The harness has no delays, edits or restores, so it says nothing of those.

## What a cluster's profile says

These are one run each of `day` at scale 1, profiled from 60 to 150 s.

| ns a position, over all replicas | 0.3.0 | Standbys that never rest | With hand-offs |
|---|---|---|---|
| All samples | 3,801 | 5,153 | 4,330 |
| `Engine.apply` | 1,414 | 2,021 | 1,151 |
| The compiler | 206 | 480 | 393 |
| The collector | 85 | 256 | 219 |

We guessed that the harness hid some large cost of the engine. It mostly hides a factor. A judgment in a cluster takes about 1,010 ns, and that of 0.3.0 about 710. So both are about half as dear again as in the harness, and their ratio is 1.43 where the harness gave 1.34. Colder caches are the likely cause, but no misses were counted. Judging allocates only 5% of the cluster's bytes.

The profile is as flat as the harness's. None of the following was tried.

| Cost | Its size | What might help |
|---|---|---|
| Keeping outages and retraces: reading ahead, following, expiring and counting them | 9% of a judgment | The one record above |
| Capturing snapshots, with hand-offs | 82 ns, of which 59 are extras | The same |
| `RowCodec.write`, with hand-offs | 55 ns | Work out differences and tags in a loop that can be vectorised |
| `Operator.touch` and `Operators.get` | 4% of a judgment | Keep the fields that every position reads in one array |
| New zone probes on the threads that scan history | 6% of the bytes allocated | Size `Lookahead` by need |
