# A second look at the cases that cannot be decided

Subject: Order and clocks. Status: current.

A bug may be called undecidable only if two real situations with different right answers give the same input. For each case below, a model that did not write its rule looked for a field
that tells the two apart. This was done by reading, and nothing was run.

| The two situations | Fields considered | Finding |
|---|---|---|
| A parked truck's last position jumps: towed, or a glitch | `speed_mps`, `accuracy_m`, `valid` | Each is optional, and multipath moves a fix without changing them. A speed makes towing likelier, but a glitch can have one too. None decides |
| A wrapper's `operator` is a mobile network, or another customer | Whether an operator of that name exists | It would settle most cases. But the answer would tell any key which operators exist, and a customer that has yet to be created would have its rows saved for someone else. Refusing stays right |
| A no-break space in a file's id: the spreadsheet's, or the tracker's | Whether a device with that very id is known | It does decide, and is already used. Only a new id is in doubt |
| An MQTT client hangs up at once: it lost its session, or its link is bad | The DUP flag and packet ids of its first PUBLISH; a DISCONNECT's reason | The first two come after the CONNACK that must answer. The reason is already used |
| A CSV line begins `# `: a comment, or an id | Quotes; the number of fields | Quotes are already used. A row that was commented out has the same fields as a row |
| A printable Kafka key, or `van;charging`: an id or not | Headers; other records of the topic | Neither is bound to say anything of this record |
| A disk was rolled back while its witnesses are down, or the entry was never sent | The files' time of birth, the boot id, the clock | A snapshot of the block device keeps the first, and every restart changes the others. None decides |
| A wiped node that reaches nobody: a first start, or a lost member | The join secret; `--join` | The secret is the same in both. Only `--join` tells, so the manual says always to give it |
| An exported row with no `cluster_time`: saved by 0.1.0, or by 0.2.0 | `received_at` | It decides once the time of the upgrade is known, which the export lacks. So `replay` takes that time as a flag |

## Keys, semicolons and revocations

These had a further look, by a model that wrote none of their code, and each has a test of both situations.

| The two situations | Fields considered | Finding | Test |
|---|---|---|---|
| The Kafka key `van7` is an id, or the integer 1,986,096,695 | Headers; the key's length; the partition; the row's `unit` and `device` | A record does not name its serializer. Ids also have four or eight bytes, and the partition follows from the same bytes. `unit` may be a depot. Only `device` decides, and it is already used. Otherwise the key wins, since going by `unit` could make one device of a whole depot | `KafkaRecordsTest.aPrintableBinaryKeyIsTakenForTheIdThatItSpellsUnlessTheRowHasADevice` |
| `id=van;charging` has a flag, and `id=depot;7` has none | Whether the rest is joined by `&` or `;`; whether the tail is a word or a number; an escaped `%3B`; an `=` | Trackers mix the two joints in one URL, and ids end in words too. An escape or an `=` decides, and both are already used. The whole text is kept, since cutting it would merge devices | `OsmAndQueryTest.aBareFlagAfterAnIdIsTakenForPartOfIt` |
| Before an override, a key was revoked while the survivor was away, or it was not | The survivor's log, term and saved view; other running nodes' views; the key's own text | The logs and views are already used, and are the same if none heard. A later term shows an election, not what was written. The key's text is fixed when it is made. Only the lost disks and whoever revoked it know. Revoking every key would silence every tracker, so keys stay, an override needs `--confirm`, and the manual says to check them | `OverriddenControlTest.aRevocationThatNoSurvivorHeardIsLikeNone` |

## Disks, clocks, packs and erased zones

A model that wrote none of their code or arguments read these six verdicts of "no fix is possible". It built none of the fixes that it names.

| The case | What else was considered | Finding |
|---|---|---|
| [A disk went back](bugs/known-rolled-back-disk-loses-acknowledged.md), and its only witness is down | The second node's knowledge of its own pause; a reader's cursor from the lost time; a counter in the archive's bucket | Accepted. A pause says that the node missed something, but not whether anything was written. A cursor or a bucket would tell, but only after the vote or on clusters that have one. The safe rule, of hearing every voter after each start, stops a cluster whose power cut kills one machine. So serving is a choice, which the rescue on the witness's return makes bearable |
| [A wiped lone founder](bugs/wiped-first-node-founds-second-cluster.md) answers as an empty cluster | Trackers that call with keys which it does not know | Accepted, since a cluster that was founded anew on purpose gets those calls too. That it stays apart once others have joined it is a choice, as the two clusters can then hear each other. Naming the other cluster among the status's problems is left to try |
| [Most clocks are wrong together](bugs/most-clocks-wrong-expire-early.md) | The times in live positions; the date in an object store's answers | **Accepted only while no tracker reports.** After a real outage, devices that kept our time come to agree with the new clock. After a leap they all stay behind by its length. What is left to try is to drop nothing by age after a leap until such devices agree, or until a bounded wait has passed |
| [A cut pack](bugs/old-releases-cut-pack-passes-for-whole.md) has no other copy | The shard's list of segments; a backup's list, which had no lengths in 0.3.0 | **Accepted only for some files.** Release 0.3.0 gave a plain file a pack's name only when it narrowed one after a split, or unpacked one into several with the same `madeStamp`. So in a shard that never split, a plain file between two that were made earlier is cut. That check is left to try. It would give an error, and bring back no row |
| [A key works again](bugs/override-revives-revoked-key.md) after an override | The nodes outside the control group, and the keys' last use | Accepted. Running nodes' views are already used, and a key that fell silent may belong to a parked fleet |
| [A removal's `episode`](bugs/removal-tells-erased-zone.md) tells its zone | A hash of the episode, with or without a salt; a removal that names only the device and the period | Accepted for the feed as it is documented. Whatever a holder of the episode can match, a guesser can match too. A removal by device and period would tell nothing, but every reader that deletes its copies by `episode` would then keep them |

## The unit of a plain `speed`

The OsmAnd protocol's `speed` is in knots, and two apps fill it with metres a second. Their sources were read, but no app was run.

| Sender | Source | What it sends |
|---|---|---|
| Traccar Client for Android | `ProtocolFormatter`, `RequestManager`, `Position` | Knots as a `double`, whole seconds and no `hdop`, through `HttpURLConnection` |
| Traccar's client SDK | `HttpUploader` | Knots to two places, whole seconds and no `hdop`, through Ktor |
| GPSLogger | `CustomUrlManager`, `CustomUrlWorker`, `SerializableLocation` | Android's `float` as it is, under any name that the user likes, through OkHttp with no `User-Agent` of its own |
| OsmAnd | `LiveMonitoringHelper` | The same `float`, the accuracy as `hdop`, and the phone's clock in milliseconds |
| A Traccar server | `OsmAndProtocolDecoder` | Keeps the number, `hdop` and the milliseconds, and no header |

So most of this can be decided. GPSLogger is known by OkHttp's default `User-Agent` together with a `float`'s digits. OsmAnd behind Traccar is known by metres in `hdop` together with a part of a second.
Each rule needs both its marks, since taking knots for metres a second nearly doubles a speed, which could accuse a driver. The method and the parameters' order were passed over, since GPSLogger's user chooses them.

What is left:

- Behind Traccar, GPSLogger has no mark. Nor has OsmAnd on a whole second, with an accuracy under 3 m, or with a URL that has no `hdop`. A `float`'s digits alone do not tell, since knots to two places have them too.
  These are read as knots, the lower speed. `SendersTest.onAWholeSecondOsmAndLooksLikeATrackerAndGetsTheLowerSpeed` has both situations.
- An app that sends short decimals of knots under OkHttp's own name is taken for GPSLogger, and its speed is too high. So is that of a tracker behind Traccar that speaks this protocol with parts of a second, while its true HDOP is 3 or more. Neither was among the senders read.
- The distance between a moving device's fixes would tell its unit in time. That needs state for each device where a message is read, and was not tried.

## Clocks

These were run as well as read. `UndecidableClocksTest` builds both stories of each row from their truths, asserts that the inputs are equal, and checks the answer against both.

| The two situations | Fields considered | Finding |
|---|---|---|
| A parked truck's clock was an hour slow and is set right, or it slept an hour and sent what it had stored at its own pace | `seq`, `epoch`, `floor`; the lag and its jitter; the beat of arrivals across the step; a step of whole hours; place, speed and accuracy | Neither a sleep nor a correction need touch the counter. Both keep one lag. A broken beat makes a sleep likelier and a whole hour a time zone, but trackers also sleep for whole hours, and clocks are also out by odd amounts. A parked truck's place says nothing. None decides. The shorter stay is billed with no linger, and `doubtful_s` has the rest |
| A recording's last row is a month on: the trailer woke, or the date is wrong | `received_at`; other devices' rows; the next `seq`; the distance; a leap of whole days | `received_at` is an upper bound, and is already used. A recording may be sent at any later time, so it gives no lower one. Other devices' rows say nothing unless the file is in order of time, which files grouped by trip are not. A trailer that wakes has the next number and is near, just as one that drove on. None decides. No linger fires, the month is in `unobserved_s`, and the alert has `doubtful_time` |

In the second case `dwell_s` does hold the month. Whoever bills by it must look at the mark, or take `unobserved_s` off.

The [wrong trips of `JourneyTest`](what-places-say-of-order.md) had the same look, and are not undecidable.
