# A late shard, and senders over HTTP, MQTT and Kafka

Subject: Waits and overload. Status: current.

## The problem

Each of these ways in waited for all shards. A Kafka source and an MQTT connection had one batch on its way, and an HTTP request kept all its credit until its last shard had saved.
So one stopped shard stopped every alert that came through them.

## Method

[The benchmark](experiments/late-shard-ways/WaysBenchmark.java) has 10,000 devices report each second, open-loop and in messages of 100, to three nodes of 1 GB on five shared cores of a busy machine.
The thread of one owner among six is suspended for 30 s. A webhook times the 3,320 alerts of the other shards from then to the end, and all 6,400 alerts must come. Each figure is of one run.

| Other shards' alerts, in ms | 0.6.0: typical | p99 | Slowest | Now: typical | p99 | Slowest |
|---|---|---|---|---|---|---|
| HTTP | 9,522 | 28,110 | 28,461 | 105 | 196 | 265 |
| MQTT at QoS 1 | 10,987 | 29,570 | 29,970 | 75 | 150 | 319 |
| Kafka | 11,921 | 29,594 | 29,974 | 72 | 174 | 341 |

The limit is the calm cluster's delay, and the slowest alerts are those of the 0.3 s before a shard counts as late. The stopped shard's own slowest alert took 30.0 s, so its queue drained at once.

## What was chosen

- **HTTP.** `Ingest` deals a request's rows by shard, and each part gives back its own credit and memory. A late shard's parts are counted apart by `Credit`.
- **MQTT.** A connection has a queue for each shard, with one save on its way. A batch that only late shards hold is passed, and keeps just their rows and its packet ids until it is acknowledged in its turn.
- **Kafka.** `KafkaSidings` keeps a late shard's rows in memory, and each commit names them as owed, in the note that stranded shards already use. So memory is only a cache of the topic, and every failure is handled by forgetting it.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Keep submitting batches, and let the lanes of `OrderedSender` queue them | A lane gives its rows up at a limit, or after 5 s with no owner. Later rows of the same device would then be saved first |
| Kafka: leave a late shard's rows in the topic, as for a stranded one | The partition is read again when the shard returns, and all others wait for that. A shard that is merely slow would have it read again and again |
| Kafka: commit nothing while a shard is late | A late shard often comes with a dead node, and so with a rebalance. The next reader would repeat up to 45 s of all shards' rows |
| Send the stuck batch again, shard by shard, to learn which is late | It repeats rows whenever a save is slow |

## What stays

- MQTT acknowledges in order, so a client's own window still fills: after 4,096 messages in MQTT 5, or 20 with some clients' defaults. No server can mend that.
- A gateway that awaits each HTTP answer before its next request waits for the late shard.
- These senders do not name themselves, so their delay lengthens their operators' waits for missing positions on every shard.
- A Kafka source that retries a refused device blocks on that device's shard, if the shard has just become late.
- A source that mixes operators now submits for each operator and shard, where it did for each operator. That cost was not measured.
