# The platform for twenty minutes, an aged fleet, and 24 nodes

Subject: Measurements. Status: a record of runs.

## The questions

Each was written down before its machines were taken.

| Question | Why it needs these machines | Answer |
|---|---|---|
| Does `platform` hold for 20 minutes from a cold start, through the loss of a rack, with every alert checked? | The target names twelve. [Two tries](platform-at-full-size.md) each lost one of six generators | Its alerts are right, but late in the splits and at the rack's loss |
| Does it do better once [nodes leak no memory](bugs/direct-reads-leak-memory.md), and on machines that have their 8 cores? | The same | Memory stays level. The hosts took more cores than before, so the second half is open |
| Does half of it meet the target? | The same, with six generators | Yes, in one run of ten minutes. It needs no split, and its heaps have room |
| What does `day` cost in minutes 10 to 13? | It needs three nodes and 100 GiB that nothing else uses | 12% less than in seconds 60 to 150 |
| Do 24 nodes hold 80% of the rate for each of 6, with one at half speed? | The tail comes from the differences between machines | 71% |
| Does [a thaw](thaws-and-lost-racks.md) still delay alerts by 15 s? | It showed only at the full load | Not in this run |

## Why generators were lost

A generator may have 20,000 files. One that fell behind got up to 12,800 connections from the nodes, and 7,000 requests of its own took the rest.
So twelve generators now share the load, two of 8 cores for the largest operators' webhooks and ten of 6, each with three quarters of its memory as heap. They used 20 of their 76 cores, and none was lost. The most files that I saw open were 11,900.

### Had the workload become easier?

| Change since 0.5.0 | Verdict |
|---|---|
| `Webhooks.REQUESTS_AT_ONCE` was 64, not 16 | It is 16 again. It only says how many sinks are made at once before the load, and removed after it, so no figure depended on it |
| The receiver runs on event loops | No easier. It parses every body and answers after that, as before, and keeps the same evidence. It answers sooner, so nodes hold fewer requests open, but do more of them in the first minute, when they have no CPU to spare |
| It shuts connections beyond 12,800 | No easier in what is checked: every alert must still arrive, and the old receiver ended the run at such a load. A shut connection makes a sink pause, which could put off work. But runs 6 and 7 had only 158 and 866 failed requests among 184M, of any cause |
| Twelve slices with 72 gateways, not six with 66 | The same devices, edits and webhooks, over more connections |

## Method

It is that of [runs 1 to 5](platform-at-full-size.md#method), with these commands. The rack was cut off from 605 to 645 s. The generators had [a patch](experiments/platform/name-slow-alerts.patch) that names slow alerts.

```console
waypost simulate platform --scale 1 --seed 721 --slice I/12 --zones-only
waypost bench platform --scale 1 --seed 721 --slice I/12 --gateways 6 --no-zones --reader-per-shard --webhook-host ADDRESS --webhook-port 8000 \
  --warm-up 150s --duration 1050s --disturbed-between 600s,665s --start TIME
```

For run 7 I took the twelve of eighteen machines from which their hosts stole least in a test of a few seconds. That did not help, since stealing moves from minute to minute.
Run 8 is at scale 0.5, for 600 s, with six slices of 11 gateways, and its rack was cut off from 365 to 405 s.

| | Run 6 | Run 7 | Run 8, at half size |
|---|---|---|---|
| Build; seed | d286aea4; 721 | 11fc75de; 722 | 11fc75de; 723 |
| Loop, s | 1.3 to 2.9 | 1.1 to 2.4 | 1.3 to 2.3 |
| Cores of 96 that the hosts stole: 150 to 600 s; from 700 s | 10; 14 | 19; 11 | 13 |
| Alerts checked | 189,053,920 | 189,532,938 | 56,795,832 |
| Promises 1 to 5 | Held | Held | Held |
| Wrong visits in 10,000 | 0.93 to 1.09 | 0.95 to 1.09 | 0.16 to 0.21 |
| Webhooks, equal to the log by count and checksum | 183,836,290 | 184,299,785 | 54,441,927 |
| p99 from 150 s on, by slice | 5.8 to 11.2 s | 8.4 to 12.5 s | 0.25 to 0.47 s |
| The same without the 65 s round the lost rack | 0.32 to 2.6 s, and under 1 s in 8 slices of 12 | 0.58 to 2.6 s, and under 1 s in 7 | 0.24 to 0.42 s |
| Slowest alert of the first 150 s | 58 s | 13 s | 7.2 s |
| Slowest alert round the lost rack | 71 s | 46 s | 2.8 s |
| Full collections, of about 1 s | 4 | 8 | 0 |
| A node's memory at the end | 29 to 31 GB, and rising | 26.4 GB, and level | 15 to 17 GB |

Promise 1 rests on a sample, which was 1,996 and 2,585 positions in runs 6 and 7, and none in four of their slices. Promise 5 leaves out the first 150 s and the 65 s. In both, the last slow devices took 12 minutes to settle.
In run 6 the bench went on asking each of 30,000 operators for 12 minutes more, so it now looks at the whole cluster between those.

## Where the time goes

Typical and p99 are medians over each slice's seconds, so they leave out the bad seconds. Each cell has run 6 and then run 7.

| Seconds | Typical, ms | p99, ms | Seconds with a p99 over 1 s | Slowest, s | What happens |
|---|---|---|---|---|---|
| 0 to 60 | 1,271; 246 | 8,223; 507 | 82%; 25% | 58; 13 | Cold code, and 400,000 new devices a second |
| 60 to 150 | 175; 171 | 339; 323 | 3.5%; 3.3% | 29; 3.6 | |
| 150 to 600 | 140 to 146; 172 | 283; 339 | 2 to 3%; 6.8% | 14; 25 | 24 shards split. This leaves out one alert in each run that [awaited an outage](bugs/four-lost-positions-wait-a-minute.md), of 54 and 47 s |
| 700 to 1,200 | 154; 146 | 319; 285 | 3.5%; 1.4% | 13; 5.5 | Calm |

| Cores of 96, in run 7 | Computing | Kernel | Network interrupts | Waiting for the disk | Stolen | Idle | Threads that wait for a core |
|---|---|---|---|---|---|---|---|
| 0 to 60 s | 49.4 | 21.1 | 2.7 | 0.3 | 7.5 | 14.4 | 143 |
| 150 to 600 s | 29.4 | 12.7 | 2.2 | 0.9 | 18.6 | 31.4 | 59 |
| 700 to 1,200 s | 26.9 | 12.2 | 2.3 | 0.9 | 11.3 | 41.8 | 38 |

When calm the nodes' threads took 34 cores, against [a limit of 4.5](platform-at-full-size.md#the-limit): 12.2 for sockets and webhooks, 7.3 for judging, 5.4 for the collector, 3.2 for Raft and 5.6 for the rest.
Replicas sent each other 53 to 58 bytes a position, and each replica's folder grew by 22.

## What holds up the slowest alerts

The cluster has cores to spare. In each case below one shard is late, and senders hold devices of all shards, so their windows fill and every shard's alerts are late.

1. **A rack's loss beside a starved node, in run 6.** New owners served after 0.9 to 1.9 s, and their slowest alerts took 5 to 6 s. But one survivor's host took 5.6 of its 8 cores.
   It owned no shard, yet stood by for four, won two, and was the only other voter of ten more. After 15 s all senders were held up. [Such a node no longer stands by](thaws-and-lost-racks.md#a-slow-node-as-standby).
2. **A rack's loss among splits, in run 7.** Slowed followers were up to 90 s behind in their splits, so those lasted until 698 s, where run 6 was done at 460 s. Twelve shards had new owners within 2.1 s.
   Five others elected replicas that took 4.5 to 15.5 s to catch up, and no slice's requests were complete meanwhile. Those replicas still had splits to carry out.
3. **Splits on slowed machines.** A split takes 0.3 to 0.7 s on an owner with time, and about 2 s on its follower. On slowed machines it took up to 2.3 and 19 s. That began both stalls of run 7, at 275 and 475 s.
4. **The heap.** A node with five shards and as many standbys has 9 to 10 GB live, of 12.8. It marks without pause, and a split or a new standby then takes a full collection.
5. **The cold start of run 6.** The starved node kept its two shards for 31 and 52 s, since the slowness of nodes is weighed every 12 s, and not while most are late.
6. **A starved generator.** The 13 s at 1,145 s in run 6 were in the slots of one generator, whose host took 4.9 of its 8 cores.

I had taken the saving of the zone index for the cause of run 5's stall, and it came with a stall again in run 6, at 401 s. But it is refused before it does any work, and in run 7 it came at the same second with no stall after it.

Run 8 has none of the first four. Its rack's shards had new owners after 0.8 to 1.9 s, and its nodes took 18 cores. No size between the two was tried.

What I would try next is to found with 48 shards, which no run of this release has done, and to give a sender a window for each shard.

## `day` in minutes 10 to 13

Three machines of 4 cores and 16 GiB had heaps of 6.5 GB, and three generators played `day` at scale 1 for 790 s. Their loops took 1.3 to 2.2 s.

**The first run, of d286aea4, lost two nodes.** Their memory grew from 12 GB at 150 s to 16, and the kernel killed them at about 575 and 745 s. That was [the leak](bugs/direct-reads-leak-memory.md), which no shorter run had shown.
The second had 86f8fc38 and seed 6613. Memory stayed at 10.8 to 11.3 GB from 150 s on, no collection was full, and promises held with 0.13 to 0.20 wrong visits in 10,000.

| Seconds | 60 to 150 | 150 to 300 | 300 to 600 | 600 to 780 |
|---|---|---|---|---|
| ns a position, on all nodes | 3,773 | 3,256 | 3,224 | 3,331 |

So the aged fleet costs 12% less than the young one, whose code is still being compiled, and 3% more than at its cheapest.

## 6 nodes against 24

This is [the earlier method](platform-on-twelve-machines.md#6-nodes-against-24), with 86f8fc38 and seed 731. One of the 24 was held to two of its four cores, and none of the six. It soon owned no shard.
Each cell is the p99 in ms of acknowledgements and of alerts, in the worst slice. Promises held in all three runs.

| For each node | 24 | 6 | For each node | 6, with empty folders again |
|---|---|---|---|---|
| 150,000 | 527, 315 | 267, 210 | 150,000 | 349, 261 |
| 200,000 | 1,383, 1,223 | 281, 222 | 400,000 | 511, 325 |
| 240,000 | 655, 363 | 291, 226 | 450,000 | 493, 291 |
| 280,000 | 539, 365 | 281, 225 | 500,000 | 489, 285 |
| 320,000 | 683, 465 | 293, 234 | 560,000 | **935, 807** |
| 360,000 | 763, 505 | 285, 222 | 630,000 | 1,991, 1,847 |
| 400,000 | **999, 779** | 383, 263 | 700,000 | 1,647, 1,567 |
| 450,000 | 3,935, 3,087 | 423, 299 | 780,000 | 5,215, 4,927 |

The six held every stage of the first run, which would have passed for 89%. The second found their limit, so it is **71%**, and one lower stage of the 24 failed too.
Both limits are about twice those of the earlier runs, on other machines. The 24 took 9.6M positions a second on 42 cores.

## A kill and a freeze

Three such nodes had 11fc75de and `day` with seed 6612, whose thaw had taken 15 s. One was killed at 105 s and started at 120, and another was frozen from 205 to 220.
The slowest alerts took 1.2 s for the kill, 0.9 s for the return, 3.0 s for the freeze and 2.5 s for the thaw. Promises 1 to 4 held. One run does not show that the slow thaw is gone.
