# Making a sink cost what it delivers

Subject: Requests, files and sinks. Status: current.

## The problem

The target is 30,000 webhooks for under one core. In 0.3.0, 3,000 nearly tripled a node's CPU and opened 7,200 connections.
Each sink had a thread in each shard, logged a note after each delivery, and had its own HTTP client. Adding a key or a sink copied and scanned its table, and every node then wrote all tables again.

The floor is one signed request for each alert, and a few small notes a second for each shard.

## The design

**Waking.** `ShardDelivery` asks the alert log which operators have news, and wakes their lanes. A lane has a thread only until it has caught up. If the log cannot tell quickly, every lane is woken.

**Saving.** A shard has one mark. A sink's own note says whether it follows the mark, and is written only when that changes or while it lags.
A round takes a stamp, waits 250 ms, logs notes for the followers that have not got that far, and moves the mark only once those are saved.

| Option | |
|---|---|
| A note for each sink, less often | The cost still follows the active sinks, and a failover repeats more |
| A mark that covers every sink older than some control version | It needs no note for most sinks. But versions begin again after a restore, an owner's tables may be behind, and covering one sink wrongly loses alerts. Not built |
| A mark that a sink joins by its own note | Chosen. All that decides a place is in the shard's log. It costs one note for each sink and shard, written once |

An owner that has not heard of a sink takes it off the mark before moving on. Notes are logged through the `Ownership` that planned them, and a new one first logs an empty entry,
so that it sees whatever was still on its way from before a split.

**A stale note.** A deposed owner's thread might stall just before logging a sink's joining note, until the same node leads again. If that was the first entry of a session, the shard accepted it, behind a mark that had moved on.
A lagging sink then lost alerts at the next change of owner. We had assumed that a late entry is harmless, which was true only while each note stood alone.

| Option | |
|---|---|
| A joining note names the mark that it saw | The mark moves on legitimately too, so the shard would have to compare at apply time. It needs a new command, and protects only sinks |
| Sessions name their predecessor | A new entry format, and an owner does not know which of its failed entries landed |
| Refuse in Ratis's `preAppendTransaction` | Ratis 3.3 does not give back the request's permit on that path |
| An owner logs only in the term in which it was made | Chosen. `RaftGroup.submitIn` compares under the monitor that Ratis needs to step down. It covers every command and batch, and changes no format |

`RaftGroupTest` shows the late entry landing without the comparison. No test stalls a real owner's thread through to a lost alert.

**Connections.** All webhooks share clients with 64 connections to a host. A request takes the first client with room, so none queues behind a slow sink. I did not try one very large pool.

**Control tables.** A table is 256 buckets, and a change copies only those that it touches. Differences between views and an operator's rows go by bucket too.
The mirror writes the changes to a second file until they come to a hundredth of all rows. So a change costs a 256th of its table, which is not yet constant.

## Figures

Three nodes and 12 shards, with one receiver on the same machine, whose load average was about 400. Single runs. CPU is the median node's, without the compiler, and includes one scrape of the metrics.
The row for 0.3.0 is from an earlier, calmer run, with fewer connections adding sinks. The changes were not measured one by one.

| | Webhooks | Alerts a second | Cores a node, without and with sinks | Entries a second | Connections | p99 | Adding them |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 3,000 | 600 | 0.18, 0.50 | 119, 322 | 7,200 | 137 ms | 34 s |
| Now | 2,944 | 600 | 0.15, 0.31 | 44, 164 | 88 | 58 ms | 16 s |
| Now | 30,000 | 2,000 | 0.26, 0.35 | 120, 150 | 256 | 78 ms | 86 s |

So 30,000 webhooks add about 0.3 cores in all. The receiver got as many alerts as were due, also in a later spell in which shards changed owners. Their ids were not compared.

## Listing and scraping

In those runs a scrape took 5 s, and a listing came back `partial`: each node named all 30,000 sinks, and had 1 s to do so. The console did not show `partial` at all.

A node now names only the sinks that are busy, and gives the slots in which the rest have caught up. It first fetches the asker's version of the control tables, so that it cannot vouch for a sink that it has not heard of.
A stuck lane remembers its oldest alert, and the time to answer grows by 0.25 ms for each sink.

The figures are from `ManySinksTest -Dwaypost.sinks=30000` with timing added: one node, three shards and one stuck sink, on a calmer machine. They are medians of eight. No listing was partial there, even before.

| | A node's answer | Listing | Scrape | Heap |
|---|---|---|---|---|
| Three Micrometer meters for each sink, and all named | 183 ms | 360 ms | 410 ms | 205 MB |
| One collector of the Prometheus library | 18 ms | 200 ms | 350 ms | 160 MB |
| Text written directly (chosen) | 18 ms | 200 ms | 125 ms, which alone includes HTTP | 160 MB |

With all 30,000 paused, every node names every sink. Three nodes with nine shards in one JVM then took 0.7 s for a listing (1.9 s for the first) and 0.3 s for a scrape, and no listing was partial. Those sinks had no alerts waiting.

I had guessed that the gauges' look-ups made the scrape slow. Most of it was the library's own work on 90,000 series. Leaving out idle sinks' series would be faster still, but would break `increase()` on a sink's first failure.

## What is left

- Receivers on different hosts cannot share connections.
- Each sink still has three series of metrics on each node, and the listing has no pages.
- 30,000 sinks add about 210 MB of heap to a node, less the 45 MB that their meters took. Their operators took about 350 MB before any sink was added.
- A new owner reads every sink's note on the thread that tells of ownership.
- With so many operators, `UsageWatch` and `ReadTurns` go through all of them. That was 19% of the profile, far more than the lanes.
