# Pasts that rest

Subject: The engine's state and speed. Status: current.

## Problem

At scale 1 on heaps of 6.5 GB, stowing and unstowing [pasts](pasts-on-disk.md) took 1,200 of 9,100 ns a position from the 80th second on. One lost position made a past long, and the device's next eight
each fetched it back from the spill, with a new cipher each way.

That is the least of it. `day` loses single positions, which are forgotten after a minute, so its state stops growing after two: it is 161 to 165 bytes a device from then to the 15th minute.
Real trackers go through tunnels, and such an outage is remembered for a day. No workload had a fleet in which every device has some. `experiments/AgedCost.java` makes one.

## What was done

| Change | Why |
|---|---|
| A thread keeps its cipher, and leaves it with a blank key | Finding one was two thirds of the encryption |
| A past is long from six runs and outages on, not three | A device with a small gap or two outages is never stowed |
| A short past in which nothing waits is packed into `Slabs` at the end of the tick | It was some twenty objects that the collector marked and every capture encoded. It is now bytes, which are saved and loaded by copying |
| A past that is put away says until when it rests | One position in seven leaves the first pass, and each asked the outages for their deadline |
| A long past that the next position will need has the larger room | It was the first to be stowed again |

I chose to pack at the end of the tick, and not at the next capture. Either way a past is encoded about once for each time that it is opened, but this way its objects die young.

## Measured

4,000 devices, with the room for pasts that a shard of scale 1 has for as many. The three engines of a build took turns on the same ten minutes, and the builds ran side by side. All gave the same number of alerts.
The second column also has gap notes, which are most of the gain in bytes of the first row.

| Outages a device | Before: ns and bytes allocated a position | After | Saved bytes a device | Capture and write, ns a device: before; after |
|---|---|---|---|---|
| None | 1,190 and 514 | 1,180 and 54 | 155 | 530; 370 |
| 1 | 3,140 and 3,340 | 1,690 and 211 | 667 | 3,660; 730 |
| 8 | 4,050 and 7,350 | 2,520 and 1,360 | 3,070 | 3,000; 2,530 |

## What gained nothing

A resting past is needed at random, so I tried stowing the newest in place of the oldest, while it is still in the processor's cache and its objects are young (`experiments/stow-the-newest-past.patch`).
With 27,000 devices of four outages, an aged engine cost 1.73 times a young one, against 1.79. The collector's time fell by 13%, and so did that of the young engine, which the change cannot touch. The cost is spread
evenly over encoding and decoding. The cipher is now a seventh of it.

## What is left

An aged fleet still costs 1.4 to 2.1 times a young one, and **its checkpoints are 4 to 20 times as large**. Each outage is 340 bytes that never change, and every checkpoint and save writes them again. Saves become rarer by
themselves then, and checkpoints do not. Two things would mend that:

- Keep dormant outages, with the runs between them, in files that checkpoints list as they list segments. Those files must be the same on every replica, and be reached by erasures and compactions.
- Keep the zones visited since an outage apart from it. An alert would then need no past. Alerts are a quarter of the openings that are left, and gaps and repeats the rest.
