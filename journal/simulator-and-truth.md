# A simulator that stores nothing, and a truth that can be argued with

Subject: Measurements. Status: current.

## Problem

Every accuracy and latency figure rests on the simulator. At scale 1 it has 20M zones and 4M devices, it must run in up to
1,000 slices, and its checker has to know what really happened to each device. The earlier trials' generator kept all zones
and devices in lists and had independent noise, no stops, no link faults and no truth.

## Everything is a function of the seed

| Option | Why not, or why |
|---|---|
| Generate zones into memory and index them for the truth | Gigabytes in each slice, and the index would be a second implementation of what is under test. Not built |
| Write the truth to a file and read it in `check` | 8.9 MB for 8,680 devices and 15 minutes, so about 4.5 GB at scale 1, to be shipped between machines. `truth.csv` is still written, for people |
| **Derive each zone, route and link fate by hashing** | A zone is `f(seed, district, lot)`, on a lattice that can be inverted, so "zones near this track" is arithmetic. `run.json` is all that a checker needs |

The same idea removed the benchmark's record of sends. Whether a position was lost or delayed is a hash of its `seq`, so a
reader computes from an alert alone when its deciding position was due and whether it arrived in a gap. That is also what lets
one process time alerts for positions that another sent.

The storm's 108M buffered positions are not held either. A device re-simulates its track for each of twelve uploads. Newest-first
devices restart from the beginning each time, about six times the work. It does not show: one thread makes 2.0M positions per
CPU-second on `storm` at scale 0.2, and 2.0M on `day` at scale 1, where 4M devices take 1.9 GB and 3.4 s to build (busy machine).

The truth walks a track past a zone in 4 m steps but skips by odometer: a distance cannot change faster than the vehicle moves,
so a parked device costs one test a zone. `TruthTest` holds that to brute force. Scoring 8,680 devices for 15 minutes, 80 of them
in the port, took 12 CPU-seconds.

## What counts as wrong

"Well beyond the noise" became four sigmas of that device's own error. At three, drift alone puts a position on the wrong side
13 times in 10,000, against a target of 2, so the score would measure the definition. Between the bands, either answer is accepted,
but not any number of answers: the path's own approaches cap the episodes, so flapping on an edge is still counted.

Three choices favour the product, and a reader should know them:

- **A jump needs six clean positions before it.** By the rules, an excursion from a track that is not established is believed. In a
  short run every device is new, so first-position jumps alone would have exceeded the target for any filter at all.
- **The last 20 s are not scored**, since what would settle them is never sent.
- **Flaps in grazes are reported apart** from wrong visits.

Three do not: jumps strike moving and turning vehicles too, 40% of devices give a false accuracy or none, and 2% are in canyons
with sigmas up to 30 m. The noise was fixed from the earlier trials' figures before the filter was first scored, and not changed after.

## What the first scores showed

The first filter scored 68 wrong per 10,000 on `day` (scale 0.005, 33,881 clear visits), most of them missed exits. I suspected
the scorer. `check --explain` showed otherwise: in all four cases that I opened, a vehicle crept up a queue in 10 m steps while the
filter's standing average stayed behind. The earlier trials had no creeping case.

The scorer was wrong once. A crossing carries the time of the position after it, so when that position's predecessor was lost or
wild, a true pass was scored as a phantom. Widening the match for every alert would have hidden real phantoms. Only `crossed` enters
now reach back, and only to the last good position.

The simulator was wrong once too. On a cluster, and never in `replay`, `all` gave pairs of missed and phantom visits, all on storm devices
and the redrawn zone. A run cannot wait out a 30-minute outage, so those devices send their pre-outage positions at the start, half an hour
late. To the engine that is a wrong clock, and an undated edit governs such a device at once, as documented. The truth now accepts either
revision during a backlog. That leaves a gap: no benchmark shows a backlog meeting the old shape of an *undated* edit. Only the engine's own tests do.

## The model in numbers

Vehicles drive from zone to zone at 8 to 25 m/s (3 to 8 in the port), slow for corners, wait at lights and sometimes creep
up a queue. One stop in five is anywhere about its zone, the edge included.

| Sky | Share of `day` | Drift on each axis | Positions that begin a jump |
|---|---|---|---|
| `open` | 85% | 2 to 4 m | 0.2% |
| `street` | 13% | 4 to 8 m | 0.3% |
| `canyon` | 2% | 15 to 30 m | 1% |
| `port` | The port's trucks | 8 to 12 m | 0.5% |

- Drift is correlated over 30 to 120 s, with 1 m of white noise on top.
- A jump is 30 to 500 m and lasts one to three positions, moving or not. Six clean positions come before each.
- 60% of devices report an honest accuracy, 15% claim 2 to 5 m whatever the sky, and 25% report none. Half report speed.
  Neither shows a jump.
- Links lose 0.5%, delay 1% and repeat 1% of positions. A tenth of the delays outlast the wait, unless `--punctual`.
