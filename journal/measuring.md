# How the benchmark measures

Subject: Measurements. Status: current.

## Latency counts from the schedule

A sender that waits for the cluster hides the cluster's stalls. Each gateway therefore has a fixed timetable of batches, sends missed
ones back to back, and every latency counts from the time a batch was due. The price is that a starved generator looks like a slow
cluster, so its own lateness is printed too, as `offer`.

## Two p99s

Links lose 0.5% of positions and reorder 0.3%, and each makes its successor wait up to 3 s. In the first run 1.3% of alerts had waited,
so p99 over all of them was 3,023 ms while p99 of the rest was 74 ms. A single p99 sits on that cliff and measures the link. The search
for the highest rate uses the alerts that awaited no gap, and promise 5 is tested on all.

## Small scales measure the wrong thing

The first cluster run, `day` at scale 0.02, gave 4,011 positions per CPU-second on four cores, while the engine alone did 900,000. With
64 gateways, 12 shards and 10 batches a second there are 7,680 frames a second whatever the rate, here of two positions each, and the
compiler was still at work after 35 s. The default scale went from 0.01 to 0.1. Fewer gateways would have flattered the figure, and the
targets name 64.

## Files are played in laps under new names

The peers' `port` file is 200,000 positions, under a second of load. Continuing the same devices would have dropped the 37% of its alerts
that come at first positions, which the peers pay for in every pass. Each lap instead renames its devices. This costs us memory that the
peers do not spend, since they start each pass with empty state and we keep every lap's.

## Checking comes afterwards

Deriving an alert's episode takes a SHA-256, and `port` makes millions of alerts a second. During the run the reader only times groups and
appends their bytes to one of 256 files, by device. Every promise is about one device, so the files are then checked alone and in parallel.
