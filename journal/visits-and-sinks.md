# Visits and sinks are both readers of the alert log

Subject: Requests, files and sinks. Status: current.

Figures are from `HistoryBenchmark` in `e2e`: three nodes, 5,000 trucks, 2,000 docks, a month of 7.2M visits and 14.4M alerts. The machine was shared, at a load of about 55 on 32 cores.

## Visits

An exit already holds its whole visit, so there is no table of visits to keep in step, and amendments are applied on reading. What is needed is a way to find one zone's exits.

Exact postings would cost 8 bytes an alert and a sort, on three replicas, where the port raises ten alerts a position. I chose a Bloom filter over each 32 of an operator's groups, with their range of times: 2 bytes
an id and no sort. I did not build the postings. With filters, appending to the history was 2% of a node's CPU on the port files.

| Query | First | After |
|---|---|---|
| A month of one zone, 3,600 visits | 830 to 1,370 ms | 170 to 330 ms |
| An hour of all zones, 15,000 visits | 3,100 to 3,600 ms | 230 to 540 ms |
| A month of one device, 1,440 visits | 120 to 480 ms | 80 to 390 ms |
| A month of one device's track | 24 to 69 ms | 23 to 48 ms |

Each range is five queries, the first on a cold JVM. The filters were not at fault in the first column. The head in memory has none, and each of its exits had its episode hashed before its time was looked at. Shards were also asked one
after another. Now time and zone are tested on the stored bytes, and since devices are spread evenly, the first shard's count says how many more can be asked at once without overfilling the page.

Open visits are in the engine and finished ones in the log, so a visit that ends between two pages could be missed or listed twice. A shard takes the open visits of some slots at one entry and reads the log to exactly that
entry, and the other slots go on from there. `StorageIT` pages while trucks move and finds each once.

## Sinks

Each shard's owner delivers that shard's alerts and keeps its place as a note in the shard's own log. One worker per sink reading the whole feed would need its own election, would move every alert across the network once more, and would cap a sink at one node.

There is no fence. A deposed owner may go on sending, but each owner sends a device's next alert only after the one before was taken, from a place that was reached, so first deliveries stay in order.

Kafka's idempotent producer keeps order only until it gives a record up, after which later ones can pass it. So records never time out, and any failure closes the producer from its callback.

| Sink | Alerts a second | Per CPU-second of the nodes |
|---|---|---|
| Webhook, batches of 1,000 | 460,000 to 780,000 | 48,000 |
| Kafka, one partition | 340,000 | 42,000 |
| Webhook, one a request | 16,000 to 17,000 | 2,200 |

Failsafe gives the tests' nodes only the quick compiler, and the benchmark had come to inherit that. Started by the real launcher, with 2,000 trucks and at a load of 40, one run gave 1,680,000 a second in batches, 810,000 to Kafka,
and 61,700 one at a time. A Kafka source read 800,000 records in 2.5 s, and one in 0.4 s, joining its group included.

Those receivers answer at once, which no real one does. With one that takes 50 ms, and a backlog of 59 alerts a device, the first design posted only 475 alerts a second. It dealt a page of 256
into eight strands by a hash of the device, but such a page has four or five devices, and some shared a strand. Now each device is a strand that any free worker takes, and the number of open requests is a setting. Three alternate runs, at a load of 50 to 80:

| One alert a request | Eight fixed strands | Workers, 32 a node | Workers, 512 a node |
|---|---|---|---|
| The receiver takes 50 ms | 475, 484, 457 | 992, 1,005, 1,024 | 11,640, 13,334, 13,686 |
| It answers at once | 11,554, 22,111, 14,415 | 20,193, 10,140, 15,955 | Not run |

The second row is noise about the rate of the receiver, one thread of Node. A worker keeps its place while it backs off. If it gave the place up, a receiver that is down would get a try for every device in the page.

`SinkBenchmark` then put both sinks under the real workloads, played fast to reach the alert rates of scale 1, on a machine at a load of 50 to 80. I had guessed that `port` raises 80,000 alerts a second. It raises about 20,000.

| Workload | Alerts | Greatest lag by webhook | By Kafka |
|---|---|---|---|
| `port --scale 0.1 --rate 808000`, after its first 10 s | 20,000 a second, and 100,000 in one | 0.67 s | 0.19 s |
| `redraw --scale 0.25 --rate 500000`, the edit | 485,000 in 2 s | 0.51 s | 1.01 s |
| Either, as every device is first heard, on cold JVMs | Up to 390,000 a second | 1.66 s | 5.08 s |

Both receivers ended with exactly the log's 1,908,239 and 1,519,326 ids.

Through a growth from one node to four, with splits and a receiver that failed one request in ten, 19,280 alerts arrived with 2,058 repeats, those after the receiver's own hang-ups included.

## Spools

The design gave a sink that falls behind retention a spool of its own. That would be a second store to replicate, split, back up and read from. Here retention thins an expired segment to the operators whose sinks still need it. The result is an ordinary
segment with the same places in it, so the sink reads on unaware, and replicas agree because the order is logged.

Age is counted from the log's time and not the node's, since one clock that jumps a year ahead must not delete a year of history. A limit on size spares the last minute: a trial with a budget below one segment dropped each segment as it was cut, and a live reader kept its place only by luck.
