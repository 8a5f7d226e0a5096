# The platform on twelve machines, and 6 nodes against 24

Subject: Measurements. Status: a record of runs.

## The questions

One machine of 32 cores can answer neither, since the nodes alone need 96.

**A.** Does `platform` hold a p99 of 1 s on at most twelve machines of 8 cores and 32 GiB, in three racks 2 ms apart? Does the slowest alert stay under 5 s when a rack is lost?
It has run only at scale 0.002. So the runs climb, on three nodes while those are enough, and each loses a rack after a calm stretch.

**B.** On machines of 4 cores, is the highest rate for each node at 24 nodes at least 80% of that at 6? Both get the same devices and senders for each node, and the same stages.

## The answers

Both targets are missed. `platform` has a p99 under 1 s at scale 0.25, and at 0.5 in a run that could not be checked, a lost rack's slowest alert takes 17 s, and 24 nodes hold 57 and 63% of the rate for each of 6. [Sizing](../docs/operating/sizing.md) has the main figures.

## Method

The machines are virtual AMD EPYCs whose traffic goes through tunnels on their own cores, which took another 0.4 to 1.1 cores. The load came from further machines of 8 cores, one slice each.
A rack was lost by dropping all its packets. Bytes are the acknowledged ones of TCP sockets, sampled every 10 s. Memory is resident and anonymous.
Speed is the time of a Python loop of 20M additions. Several clusters ran side by side, so scale 1 began before 0.5.

```console
waypost simulate platform --scale 0.5 --seed 508 --slice I/6 --zones-only
waypost bench platform --scale 0.5 --seed 508 --slice I/6 --gateways 11 --no-zones --reader-per-shard --webhook-host ADDRESS --webhook-port 8000 \
  --warm-up 150s --duration 120s --disturbed-between 205s,235s --start TIME
waypost bench day --scale 1 --seed 507 --slice I/8 --gateways 6 --no-zones --reader-per-shard --warm-up 120s --duration 30s --rate RATES --start TIME
```

The rack went at 210 s. At scale 1 all these times were 30 s later.

Three things had to change before `platform` could run in slices. Job zones name a run's trucks, so those that were loaded beforehand applied to none. The receiver needed a known port.
And a slice receives some operators' webhooks but reads some devices' alerts, so each now prints a count and a checksum of both, whose sums must agree.

## Runs of `platform`

| Run | Nodes | Scale, seed | Build | Loop, s | Outcome |
|---|---|---|---|---|---|
| 1 | 3 | 0.02, 501 | b356962d | 1.3 to 1.9 | The nodes opened 16,600 connections to the receiver in 10 s, and it ran out of files |
| 2 | 3 | 0.1, 501 | b356962d | 1.4 to 2.4 | The nodes ran out of their 20,000 files too, could not write their generation, and lost owners |
| 3 | 3 | 0.1, 503 | 494b2443 with the change of cdcd3b3e | 1.5 to 2.4 | p99 0.2 s on 4.5 cores in the slice that was read, and 1.5 s in the lost rack's 10 s. Unchecked: 1 device was still waiting |
| 4 | 12 | 0.25, 504 | The same | 1.2 to 2.3 | Promises 1 to 5 held, with 0.06 to 0.21 wrong visits in 10,000. All 17,108,170 alerts that were not presumed reached their webhooks |
| 5 | 12 | 1, 506 | 0ac1fe9e | 1.2 to 2.0 | Behind for all but about 40 s of 300. Unchecked: 4 devices were still waiting |
| 6 | 12 | 0.5, 508 | 0ac1fe9e | 1.2 to 2.3 | p99 at most 0.36 s in each 10 s from 100 s on, but for the lost rack's. Unchecked: 2 devices were still waiting |
| 7 | 12 | 1, 509 | 0ac1fe9e, founded with 48 shards | 1.4 to 2.1 | It never caught up: p99 76 to 87 s, and promise 5 broken. Promises 1 to 4 held over 72M alerts, with 0.48 to 0.94 wrong visits in 10,000 |

The latencies of runs 3, 5 and 6 are from progress lines. Those count only alerts that have come by then, so they cannot show much over 10 s.
In run 7 promise 1 rests on about 500 positions, and the webhooks' sums were not printed, since a broken promise leaves no figures. Some sinks were 275 s behind.

### Webhooks had no limit

Each sink might open 32 requests, and nothing bounded their sum. A fleet's first positions raise an alert for nearly every device, so every sink is busy at once. This is probably why the runs at scale 0.002 began so slowly.

| Option | Outcome |
|---|---|
| One queue for all requests | Not enough alone: 128 hung sinks would fill 4,096 places and hold up everyone |
| Lanes take turns, and a turn lapses if the receiver is slow | Not built. A busy node looks like a slow receiver, so the limit would go when it is needed |
| A lane always sends by itself, and takes more threads only if the node has some spare | Chosen, with the queue behind it. Others wait only once 3,072 lanes hang |

Run 4 then showed that idle connections add up over hosts, to 6,700 for six. So beyond 8,192 a connection is closed after its request. No node had over 11,500 sockets in run 5.
In the burst of run 3 some sinks were 50 s behind, and in run 4 one was 34 s behind. Webhooks were not timed otherwise.

From the burst to the calm of run 4, alerts fell by 62,000 a second and CPU by about 8 cores. So an alert with its own request costs about 130 µs, as much as 30 positions. By that, webhooks are a third of the calm load and over half of the burst.

### What stops scale 1

1. **The start.** For 80 s, 400,000 new devices a second each raise an alert, on cold nodes. Run 5 used 70 of its 96 cores, and caught up at 130 s.
2. **Splits.** Its 24 shards had 1.7M devices each. At 142 s, once the overload had passed, eight split together. The new halves had owners after 9 to 16 s, and catching up took until 260 s. The other 16 split after the load had ended.
3. **The heap.** 6.4 to 8.7 GB of 13.5 were in use after a collection, where the memory budget counted 3.4.

I took the splits for the whole cause, since eight nodes carried the last 30 s at a p99 of 0.4 s. Run 7 was to show that, and did not.
It fell about 80 s behind in its cold start, and then took 2.08M positions a second, barely more than was offered. Its machines were a fifth slower, and I cannot say whether that or the 48 shards did it.
Neither batched webhooks nor a load that rises slowly was tried. I would try those next.

48M zones loaded in 213 and 237 s, and took 11.6 GB on each node. With 20 GB of disk free, nodes declined to save their zone index, and a restart took 35 to 53 s.

### The slowest alert

In run 4, 99% of alerts were on time again 3 s after the rack went. But a few in each second until 231 s all came at about 230 to 233 s, as did some of the alerts that awaited a gap.
So waits for gaps stood still for about 18 s somewhere, and devices that had lost a position were held. `bench` counts their later alerts as awaiting no gap.
That fits the 15 s for which a shard waits for an absent sender, and the 3 s of the gap. I did not find which sender was missed.

Edits had a p99 of 0.8 to 4.3 s over the two minutes with the lost rack. They were not timed apart from it.

### Devices that go on waiting

`bench` checks nothing until the cluster is settled, and gives up after nine minutes. In run 3 the count of waiting devices was 1 then, 8 four minutes later, and 0 at 21 minutes. In run 5 it was 638 at seven minutes, with 17,000 reviews due, 4 at nine, and 66 at sixteen.
The cause was not found. Run 7's generators had [a patch](experiments/check-though-unsettled.patch) that checks after five minutes whatever is waiting. That was 550,000 devices, whose last alerts it did not see.

## 6 nodes against 24

Each cell is the p99 in ms of acknowledgements and of alerts, in the worst slice. A rate holds if both are under 1 s. Promises held in all four runs, with 0.12 to 0.28 wrong visits in 10,000.
The loop took 1.4 to 2.6 s on the six, and 1.1 to 2.6 s on the 24. There were two senders for each node, holding any devices.

| For each node, seed 505, build of run 3 | 6 | 24 | For each node, seed 507, 0ac1fe9e | 6 | 24 |
|---|---|---|---|---|---|
| 100,000 | 303, 227 | 271, 200 | 150,000 | 339, 220 | 485, 254 |
| 150,000 | 283, 199 | 449, 227 | 200,000 | 395, 252 | **507, 263** |
| 200,000 | 427, 261 | **385, 244** | 240,000 | 403, 257 | 1,047, 795 |
| 250,000 | 535, 293 | 5,599, 5,183 | 280,000 | 511, 317 | 2,175, 1,591 |
| 300,000 | 491, 329 | 3,183, 2,655 | 320,000 | **719, 599** | 2,127, 1,895 |
| 350,000 | **971, 843** | 5,951, 4,799 | 360,000 | 1,399, 971 | 4,671, 4,287 |
| 400,000 | 2,895, 2,655 | 13,759, 12,671 | 400,000 | 2,303, 1,903 | 7,167, 6,399 |

At 200,000 a node, both sizes took 230,000 to 250,000 positions per CPU-second. The most that was acknowledged for each node, whatever the latency, was 88 and 95% of the six's.
So the tail is what grows. When the first run of 24 failed, the median node used 1.2 of its 4 cores, and one machine's host was taking 2.2 cores from it. Owners move only off a node that is busy by its own count.
I did not try senders that hold the devices of few shards.

Nodes had 4 to 7 GiB among six, with 5M zones, and 6 to 10 GiB among 24, with 20M. Between nodes went 136 to 155 bytes a position.
