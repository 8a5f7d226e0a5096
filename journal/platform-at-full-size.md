# The platform at full size

Subject: Measurements. Status: a record of runs.

## The question

`platform` was [last run](platform-on-twelve-machines.md) before slices, splits in memory and the faster start. On four cores, three nodes and the generator are already short of CPU at scale 0.01.
That shows what a webhook and an edit cost, but only more machines can tell these:

1. Do twelve cold nodes of 8 cores take 40M new devices, with 30,000 webhooks, and split their shards, at a p99 of 1 s? The nodes alone need 96 cores and 380 GiB.
2. What grows with 30,000 operators on each of 24 or 48 shards, and with 50M zones beside a heap in 32 GiB?
3. How late is the slowest alert when four nodes of twelve are cut off, and when they come back?

Twelve nodes are what the target names. Six generators of 8 cores are the fewest that have carried this load, since each also receives a sixth of the webhooks.

## The answers

Run 3 took 2M positions a second from a cold start, with default settings, and lost a rack for 40 s. Promises 1 to 5 held over 90.6M alerts, with 0.12 to 0.14 wrong visits in 10,000.
All 88,407,693 alerts that were not presumed reached their webhooks, by count and checksum. The lost rack's slowest alert took 4.6 s, where it was 17, but 18 s again in run 5.
**The p99 of 1 s is missed narrowly**: from 150 s on it was 0.73 to 1.31 s by slice, and 0.50 to 1.30 s without the lost rack. Splits are the cause.
The run also ended as failed, with `settled=0`, for [one slow device](#the-device-that-was-still-waiting). Promise 1 rests on about 100 positions in each slice.
**None of these runs held the full load for 20 minutes.** Two tries each lost a generator, and [the second](#twenty-minutes-at-five-sixths) went on at five sixths. [Later runs](platform-for-twenty-minutes.md) did.

## Method

Twelve virtual machines of 8 cores and 32 GiB stood in three racks 2 ms apart. [The scripts](experiments/platform/step.sh) start each step and sample each machine.
Speed is the time of a Python loop of 20M additions. The only option given to a node, beside its place in the cluster, was `--sink-networks`.
From run 3 on, the nodes' free memory was touched before the load. The host takes 20 times as long as the kernel over a page that was never used, which a real machine does not.

```console
waypost simulate platform --scale 1 --seed 713 --slice I/6 --zones-only
waypost bench platform --scale 1 --seed 713 --slice I/6 --gateways 11 --no-zones --reader-per-shard --webhook-host ADDRESS --webhook-port 8000 \
  --warm-up 150s --duration 270s --disturbed-between FROM,UNTIL --start TIME
```

| Run | Seed, load | Loop, s | What it asked | Outcome |
|---|---|---|---|---|
| 1 | 711, 320 s | 1.5 to 3.1 | The questions above | Caught up after 90 to 110 s, then a p99 of 1 to 9 s. Sinks never caught up. 12 full collections. The lost rack's slowest alert took 12 s. Unchecked |
| 2 | 712 | 1.8 to 3.6 | The same, with [cheaper webhooks](webhooks-of-a-new-fleet.md) | Void: 290,000 webhooks a second starved the positions, and three generators ran out of files |
| 3 | 713, 420 s | 1.7 to 3.9 | The same, with webhooks that give way, and a quarter of the heap in reserve | Below. The build is 641a091f with that flag. No full collection |
| 4 | 714, 1,200 s | 1.9 to 3.5 | Whether that holds for 20 minutes, while stays, history and shards grow | Void: a generator ran out of its 20,000 files at 70 s |
| 5 | 715, 1,200 s | As run 4 | The same, with a receiver that shuts connections beyond 12,800 | One generator fell behind from 80 s, and ran out of files at 290 s |

The machines differ from run to run, and several changes lie between two runs. So the runs show the sum of the changes, and other entries measure each.

## Where the time goes

All of this is run 3.

### The limit

The load comes at its own pace, so the limit is in cores and latency. 2M positions a second at 650 ns take 1.3 cores. 150,000 webhooks at 20 µs, a guess at a bare write and read, take 3, and the edits 0.2.
That is **4.5 cores, where the warm nodes' processes used 46**. A save needs one round trip between racks and a sync, about 3 ms.

### Phases

| Phase, by node | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Holds all 48M zones | 175 s | 175 s | 175 s | None is last: all follow one log, which one thread indexes |
| Saves take under 500 ms, from the load's start | 10 s | 45 s | 50 s | Cold code, beside 270,000 to 300,000 webhooks a second |
| Saves take under 250 ms | 65 s | 95 s | 130 s | A slower machine: its loop took 3.5 s, and up to 2 of its cores were stolen. It ended as the owner of 1 shard, and the others of 3 to 5 |

| Alerts that waited for no gap | Typical | p99 | Slowest | Why |
|---|---|---|---|---|
| 0 to 20 s | 591 ms | 3,935 ms | 28.9 s | The compiler, and 162 threads that wait for a core |
| 20 to 80 s | 355 ms | 999 ms | 20.9 s | 400,000 new devices a second, each with an alert and a webhook |
| 80 to 150 s | 244 ms | 735 ms | 11.3 s | The slower machines catch up |
| 150 to 320 s | 175 ms | 401 ms | 5.4 s | Splits, in 7% of the seconds |
| A rack is cut off, at 326 s | | | 4.6 s | New owners after 1.3 s, which then catch up |
| It is back, at 366 s | | | 3.2 s | Its replicas catch up |

Typical and p99 are the medians over each slice's seconds, so they leave out the bad seconds that the p99 of the whole run has.
An alert that waited for a gap typically took 4 to 5 s. An edit took 620 ms, and 880 ms at p99. During the cut some took 14 s, since a client tries the lost nodes one after another.

### Cores, of 96

| Phase | Computing | Kernel | Network interrupts | Waiting for the disk | Stolen | Idle | Threads that wait for a core |
|---|---|---|---|---|---|---|---|
| Zones | 19 | 10 | 1 | 0.7 | 2.8 | 63 | |
| 0 to 20 s | 62.4 | 16.6 | 2.2 | 0.2 | 4.0 | 10.6 | 162 |
| 20 to 80 s | 50.9 | 24.5 | 2.7 | 0.4 | 3.8 | 13.2 | 156 |
| 150 to 320 s | 39.2 | 17.0 | 2.4 | 0.9 | 4.9 | 30.7 | 68 |

The machines' columns include their tunnels and the sampler. The nodes' threads took:

| Phase | Judging | Sockets | Virtual threads: sinks, reads | Raft | Store | Owners | Collector | Compiler | Others |
|---|---|---|---|---|---|---|---|---|---|
| 0 to 20 s | 8.3 | 7.3 | 12.4 | 3.8 | 2.6 | 1.0 | 7.0 | 11.7 | 14.7 |
| 20 to 80 s | 6.4 | 9.3 | 15.7 | 3.8 | 2.4 | 0.8 | 6.8 | 2.4 | 15.1 |
| 150 to 320 s | 7.5 | 7.7 | 11.3 | 3.2 | 1.9 | 0.6 | 4.1 | 0.8 | 10.3 |

Replicas sent each other 144 MB a second, or 72 bytes a position. A node's history grew by 11 to 14 MB a second. Up to 9 GB of a heap of 12.8 were live, and a node's memory reached 28.4 GB of 31.

## What stands in the way

1. **Splits.** 24 shards became 38, one every 15 to 20 s. A split takes 0.3 to 0.9 s on the owner and up to 3.6 s on a follower, and the shard's alerts are 2 to 5 s late.
   One shard in 30 for 3 s in 18 is about half of the 1% that a p99 allows. Founding with 48 shards would avoid them, but is no default.
2. **Webhooks.** At 80 µs each, they take more CPU than judging on all three replicas. Batches are the user's cure.
3. **The largest operator's sink** stayed minutes behind, with 32 requests open on each node.
4. **A receiver's pause.** A node opens over 1,024 connections to an address once none has come free for 200 ms, since those may hang. It cannot tell that from a pause, which is the likely end of run 4.
5. **The first minute** is short of CPU, and the compiler takes 12 cores of it.

## Twenty minutes at five sixths

Run 5 had 74aa6174 on the machines of run 4, with empty folders. The generator that also receives the largest operator's webhook was overloaded, and its own 7,000 requests took the files that the receiver's limit had left.
From 290 s the load was 1.67M positions a second, with a sixth of the devices silent and a sixth of the webhooks without a receiver. So the webhooks' sums cannot be compared.
**Its alerts were not checked.** The machines had to go 7 minutes after the load, when 12,300 devices still waited. Run 3 was down to 12 after 8 minutes.

| Seconds | Typical | p99 | Seconds with a p99 over 1 s | Slowest | What happened |
|---|---|---|---|---|---|
| 0 to 80 | 379 to 491 ms | 1.3 s | 70% | 15 s | The cold start, at the full load |
| 80 to 280 | 198 ms | 11.6 s | 91% | 96 s | One generator was up to 35 s late, and **the other five's alerts were late too**, until it was gone |
| 280 to 500 | 146 ms | 307 ms | 6.5% | 8.8 s | The last splits, to 48 shards. Three nodes had one full collection each, of 0.9 s |
| 500 to 605 | 145 ms | 275 ms | 0 | 53 s | Calm. The slowest was among a few that came together, and was not traced |
| 605 to 645 | 154 ms | 301 ms | 7% | 18 s | A rack is cut off |
| 645 to 680 | 161 ms | 345 ms | 5.7% | 4.1 s | It is back |
| 680 to 1,200 | 141 ms | 273 ms | 4.1% | 16 s | Most of the bad seconds are from 1,034 to 1,050 |

Typical and p99 are medians over seconds, as above. The machines' busy cores did not grow: 42 from 500 to 600 s, and 41 in the last 100 s.

- **The lost rack.** Under 1% of the alerts that were due from 610 to 628 s all came at about 628 s. That is how [the roster's bug](bugs/rack-stops-waits-for-18-s.md) showed, so it has a second cause.
  A guess is that the new owners waited out the outage for the dead generator's senders.
- **The stall at 1,034 s** ended as every node gave up saving its zone index, since its disk of 32 GiB was too full. Whether that caused it is not known. More cores were stolen then, too.
- **Memory** reached 30.7 of 31 GB, so 32 GiB leave nothing for the page cache. Take 48.

The next run needs a generator of its own for the largest operator's webhook, or batches for it.

## The device that was still waiting

Five minutes after the load, the bench lets only slow devices wait on. It asked the cluster which those are, and failed on one whose `usual_interval_s` was 0.
That device reported every 80 s and had got to its fifth position. Its wait near an edge lasted about 8 minutes, which would be three intervals if every second position was lost. That is inferred, and was not replayed.
Three [earlier runs](platform-on-twelve-machines.md#runs-of-platform) also ended with a few devices waiting. The bench now asks the simulator, which knows, and the time allowed is the same. Run 5 has the new rule.
