# A shard's watch brings the alerts with it, and readers ask a few at a time

Subject: The data path's speed. Status: current.

## The problem

At scale 1 the feed took 200 ns a position, nearly all of it fixed. Each entry of each shard woke a watch, which told a node whose alerts there were. The reader then asked the shard for them.
That made 240 questions a second, each with about a dozen changes of thread. Each watch also had a quorum confirm its owner every 400 ms, and each owner woke its sinks' thread at every entry, even with no sink.

## What was done

| Change | Why it is safe |
|---|---|
| A watch's answer holds the alerts, while a reader of all operators keeps up | See below |
| It names operators, and confirms a busy owner, only while some reader has one operator | No other reader waits long beside a busy shard |
| A shard with no sink is not woken by alerts | A new sink looks for itself |
| A cursor is two arrays, and a waiting reader looks every 2 s in place of 250 ms | A failure or a split signals it |

Once an erasure has returned, no later request may see its alerts. So a node cannot simply keep what it was sent.

| Option | Verdict |
|---|---|
| Keep each shard's last alerts for a short time | Wrong whenever a node or a packet is held up for longer |
| Have each reader park its own question at every shard | Twelve questions for each page, of which eleven are dropped |
| **Give a page only to readers who began before it was read** | Chosen. The owner says how long the question was parked, and checks only then that it is unopposed. With the time at which it was asked, that bounds when the page was read, with no shared clock |

A reader who comes later asks the shard, as before. Release 0.5.0 ignores the end of the question and answers in its own way, so this needs no new level.

## Figures

Three nodes shared three cores with the generator, at scale 0.04 and with 12 shards. With about 100 entries a second, there were 152 questions, where every entry used to take two.
The threads for elections, which carry the confirmations, took 1.5 ms a second against 43. Virtual threads took 88 against 95.
Those two runs do not compare well: the build before fell seconds behind on those cores, made fewer entries, and asked only 120 questions. The gain at scale 1 has not been measured apart.

**Chores were not made cheaper.** They took 155 ns at scale 1, or 40 ms a second on each node. Scrubbing the zones' journal is 22 of those, and no other takes over 13. A third is the waking itself.
Nearly every period is how soon some fault is noticed, so none was lengthened. One thread with one tick for the brief chores might save that third, and [later did](chores-on-one-tick.md).

## 3,000 slow readers

[slow-readers.py](experiments/slow-readers.py) opens them in 0.4 s, on one of three nodes of one core, while a second operator posts and reads through that node.
The 1,000 that were let in each had every shard confirm itself, some of them twice. Those questions filled the one queue of virtual threads, and each step of the other operator went to its back.
Readers did pay for a question, but at a fixed price which a cold node exceeds several times, and nothing for finding `now`.

`Turnstile` lets four of an operator's readers for each core ask at once. One more goes through every 20 ms, so that a dead shard does not stop the line.

| The second operator, one run each | Before | After |
|---|---|---|
| That script: its slowest alert; seconds with one over 1 s | 4.9 s; 5 | 2.4 s; 2 |
| `AbuseIT`: p99; slowest | 1.2 to 2.3 s, in [earlier runs](metered-judging.md) | 0.5 s; 1.1 s |

What is left is the burst itself: 3,000 requests on one event loop, while the compiler takes half of the core. Only pacing new connections would end that, and it would hold up trackers that reconnect after a failure.
The price is the abuser's own: 278 of its readers had no answer after 20 s, where all had one before.
