# One late shard holds up no other

Subject: Waits and overload. Status: current.

This is about binary senders. [The other ways in](late-shards-and-the-other-ways-in.md) build on it.

## The problem

In [the runs of `platform`](platform-for-twenty-minutes.md), each stall of one shard became a general one. That was put down to the senders' windows. There were five causes.

| Where | What held up the other shards | Now |
|---|---|---|
| Waits | A node reported a late batch for its whole operator or gateway, so waits stood on every shard. Each device that then lost a position gave no alert until the stall ended | A named sender's delay counts on a shard only as far as that shard has not heard from it |
| The client's window | A send kept all its bytes until its last row was saved, so the window filled at the rate of all shards | It counts unsaved rows. When it is full, a late shard's rows go to a temporary file |
| Credit | A late shard's batches used up their operator's share, and the socket was left unread | They are counted apart. Their senders are asked to slow down, and a surplus is handed back |
| Relays | A reply waited 300 ms for the late parcels in its bundle | A late shard has bundles of its own |
| The feed, above 32 shards | Each page waited 0.5 s for the shard | A shard that has timed out is asked in the background until it answers |

## Figures

`LateShardBenchmark` plays `day` at scale 0.05, which is 40,000 positions a second, and stops one shard of six for 30 s. Three senders then each carry as much as one of 64 does at scale 1.
The nodes and the generator shared four cores of a busy machine, often with a compiler. Every run checked all alerts, and promises 1 to 4 held. Each row is one run, in ms, of the other shards' alerts that awaited no gap.
The limit is the calm cluster's p99, which is 60 to 230 ms here.

| Case | Seed | Client | Nodes | Typical | p99 | Slowest |
|---|---|---|---|---|---|---|
| The owner hangs; three senders | 8101 | 0.6.0 | 0.6.0 | 82 | 18,303 | 28,415 |
| The same, with one sender | 8102 | 0.6.0 | 0.6.0 | 7,839 | 18,303 | 31,359 |
| | 8102 | New | 0.6.0 | 33 | 18,047 | 29,823 |
| | 8102 | 0.6.0 | New | 7,551 | 15,487 | 16,063 |
| | 8102 | **New** | **New** | 29 | **132** | 151 |
| One sender with a window of 1 MiB, which used its file | 8105 | New | New | 40 | 439 | 627 |
| 64 senders, patched to send everything to one node | 8103 | New | New | 130 | 515 | 907 |
| Two of five nodes are frozen, and four shards of ten have no majority; scale 0.03 | 8101 | 0.6.0 | 0.6.0 | 72 | 14,527 | 29,951 |
| | 8101 | New | New | 91 | 991 | 1,663 |

The last row's slowest are those of the shards that failed over from the frozen nodes. From 2 s after the freeze, the p99 of most seconds was under 160 ms.
With the alerts that awaited a gap, the p99 of the row in bold is 3.2 s, as in a calm cluster. On 0.6.0 it is 23 s.

So the client by itself mends the typical alert and not the p99, and the nodes by themselves mend neither once an old client's window is full.
At this scale the credit does not run out, so only `LateShardTest` shows what that change gains, and only `PipeTest` that of the relays.

With 48 shards, at scale 0.02, **the target was missed**. These ran at the lowest priority beside other tests, and the typical alert took 450 ms before the stop.

| 48 shards, seed 8107 | Typical | p99 | The usual second's p99 |
|---|---|---|---|
| Without the change to the feed | 1,119 | 1,575 | 1,500 |
| With it | 433 | 1,615 | 600 |

Its p99 comes from seconds at both ends of the stop, and single seconds before the stop were as slow, so I cannot tell the product's part from the machine's. An earlier pair on four full cores had 1,391 and 551 ms as typical, and a p99 of 2.2 and 2.3 s.

The fault test held promise 6 in two runs. Seed 8110 had kills, a freeze, a cut and a join. Seed 8111 had five nodes that lost two at a time, and a client patched to a window of 8 KiB.

## What one thread can be promised

A caller that mixes all shards in its calls goes on only if the late shard's rows go somewhere. At the brief's load through one sender, 30 s of one shard in six are about 130 MB.

| Option | Verdict |
|---|---|
| A window for each shard | The caller blocks at the late shard's, and sooner than with one for all |
| Hand the rows back, as `RefusedRows` does | Later rows of a device could pass them, which changes alerts. Every program would need a queue of its own |
| Free the window batch by batch | Kept. It lasts as many times longer as there are shards, and costs nothing |
| **A temporary file of 16 windows** | Chosen. Order and futures stay as they are, and no program changes |

The file is used only while another shard holds little, and only if the caller keeps up or the shard has stopped for 5 s. Otherwise a bulk load or an overload would move its queue to disk for nothing.
`bench` and `send` await no future between their calls, so they gain unchanged.

## A socket with several shards

Only the last of these was built.

| Option | Verdict |
|---|---|
| A connection for each shard | It multiplies the calm path's system calls, and helps no other client |
| Refuse whatever a late shard has no room for | Under overload the slowest shard is always late, so refusing would be the steady state. [That lost before](credit.md) |
| The client shrinks a lane's window when answers are slow | It cannot tell a slow link, which needs the window |
| **The node says `crowded`, and refuses only what still comes** | Chosen. If all shards are slow, sockets are left unread as before |

## Wrong guesses

- That the windows were the main cause. With three senders they never filled, and the p99 was 18 s all the same.
- That the feed of a small cluster would need a change. Its watches already pass over a shard that is down.
- That a late shard's rows could all be set aside. Those in flight cannot, and sixteen batches filled a small window for good. A lane now has a quarter of the window in flight at most.
- That all which is counted apart can be handed back. HTTP requests cannot, so one operator's flood to a stopped shard could have taken all credit.

## What it costs, and what is left

- A node looks up the shard twice for each batch, and a sender keeps a map of its open sends. The cost was not measured apart.
- A sender may hold a quarter more than its window, and writes positions unencrypted to a temporary file that has no name.
- If a shard with rows in the file splits, they are dealt again while the sender's other shards wait.
- A storm's drain is still that of its busiest node. Storm senders are behind on all shards, so they use no file, and the other nodes still idle at that node's pace. A shard that is saturated and not stopped was tested only with models of shards.
- A sender that has rows for a shard only every few seconds lengthens that shard's waits by as much while another is late. So does a caller that does not say how long its rows waited, and calls at uneven times over 0.5 s apart. An empty batch that says "nothing for you" would mend the first.
- With over about 256 late senders at a node, reports stop naming them, and waits stand on all shards as before.
