# Reading senders at the owners' turn

Subject: The data path's speed. Status: current.

## Problem

At scale 1 the event loops took 409 ns a position, of which 113 was work on rows. The rest was 30 µs for each frame of 105 rows. Each of 1,920 reads a second woke a loop whose caches the engines had emptied,
and its rows then lay in the owner's queue for up to 150 ms. So nothing was gained by reading them at once.

## Design

While all of a node's owners log only at their turns, each event loop leaves its steady senders' sockets unread until the turn. It then reads them all, and the owners wait for that before they log (`Cadence`, `ReadRounds`).
Their answers leave in one write, once the last of the round is ready.

| Question | Answer | Why |
|---|---|---|
| Read just before the turn, or have the owners wait? | They wait, for 100 ms at most | A fixed lead is too long for a calm node, and a busy one that overran it would cost half a round a further 150 ms |
| Loops of their own that sleep, or sockets that are switched off? | Switched off | It takes two system calls a round, about 5 ns in all. HTTP, MQTT and readers of alerts stay on the same loops and lose nothing |
| Who is read at once? | A sender of over 64 KiB a round, one that is relayed, refused or short of credit, one that reads alerts or asks for the layout, and one that does not say when it sent a batch | The turn would delay the first ones. For the last, nothing would show how long a batch lay |
| How does an owner still know that its senders stream? | It also looks at when they closed their batches | By their arrival they would all seem to wait for answers |
| What if a loop has thousands of senders? | Only as many rest as it can read in 20 ms. That is by reasoning, and no run had so many | A round delays its alerts by its length |
| And if one owner may log sooner? | Every socket is read at once | So an idle or starting cluster behaves as before |

## Measured

`day` at scale 0.05 has the frames and entries of scale 1, with fewer rows in each. Three nodes and the generator shared four cores, and the rounds were switched on and off every 8 s in one warm cluster.

| Four windows each | Off | On |
|---|---|---|
| The event loops' CPU, ms a second | 138, 155, 134, 161 | 65, 65, 61, 63 |
| Their context switches a second | 1,926 to 1,990 | 223 to 281 |
| Entries a second | 80 | 80 |

That is 105 ns at 800,000 positions a second, beside whatever the rows gain from warm tables. The alerts' p99 was 175 to 184 ms in each 10 s, which mixes both kinds of window.

## What an entry still costs

The same run's profile, as ns a position at 800,000 a second. These are the costs that do not grow with the rows.

| Part | ns | Its limit |
|---|---|---|
| Event loops | 80 | 35, for a read and a write on each connection |
| Owners, and answering their batches | 82 | |
| Log writers: the entry's sync 50, the mark's 33, the rest 28 | 111 | 83, while each entry takes two syncs on three replicas |
| Ratis's appenders, commits and updaters | 60 | |
| Peer sockets for entries | 70 | 25, for two round trips |

## What lost

| Option | Result |
|---|---|
| Not telling Ratis of the slower follower's answer, which cannot move the commit | It would save about 5 ns. But the same call is what completes a hand-over, as its source showed before any test had |
| Sending the keeper only every third entry, unless the standby is slow | An estimated 95 ns. An acknowledged position would then lie on only two disks for 450 ms, where it now does for about 5. Not built |
| One mark for all of a node's logs | At most 25 to 60 ns, and a replica's folder could no longer be moved or set aside by itself. Not built |
| An earlier probe that read every 50 ms, out of step with the owners | It gained 65 ns, and made the owners think that their senders waited, so entries rose from 80 to 120 a second |

## The whole path at scale 1

These are two profiles of `day` on three nodes of four cores, in ns a position, before and after this change and [the batch](one-batch.md). Much else changed between them, and the first cluster fell behind under the profiler, which inflates its figures.
So they show what is left, and not what any one change gained.

| Part | Before | After | Budget |
|---|---|---|---|
| Clients' sockets and admission | 431 | 208 | |
| Owners and packing | 179 | 156 | |
| Applying and unpacking | 332 | 132 | |
| **Those three** | **942** | **496** | **300** |
| Raft, log writes and syncs | 489 | 291 | |
| Peers' sockets and TLS | 439 | 261 | |
| **Those two** | **928** | **552** | **450** |

Both budgets are missed. There were 80 entries a second, and the alerts' p99 was 198 ms. Context switches fell from 14,100 to 8,200 a second, and a node still has 240 threads.

Rows take about 275 of the 496: checking 42, a gateway's operators 33, decoding 58, packing 51 and unpacking 89. Without the operators, those steps take 126 on a quiet core with warm caches.
Most of the rest, in both groups, is paid for each entry or frame. So the next thing to try is fewer of those: six shards in place of twelve, now that slices use the cores, or a turn of 180 ms (`-Dwaypost.interval=120`).
We estimate 300 and 100 ns, and measured neither.
