# Reading what real senders send

Subject: Requests, files and sinks. Status: current.

Four failures of 0.3.0 had one cause: the format was chosen by the topic or URL, and then only our own names were read. I read each sender's source or documents for its defaults.
None of these programs was run for this; the test messages are written from those sources.

| Sender and source | What it does | What 0.3.0 made of it |
|---|---|---|
| Traccar, `Keys`, `PositionForwarderMqtt` and `PositionForwarderKafka` | Publishes to `positions`. Kafka's key is its database id | All malformed |
| Traccar, `PositionForwardingHandler` | Retries 10 times from 100 ms, doubling, and not at all with over 100 pending | The manual's settings lost positions in an outage |
| Traccar, `GeolocationHandler` | Marks a mast's place `valid` and `approximate` | Believed, if it had no accuracy |
| OsmAnd, `LiveMonitoringHelper` | `hdop` is the accuracy in metres, `speed` is in m/s, and the time in milliseconds | No accuracy, and half the speed |
| GPSLogger, `CustomUrlManager` | Its default URL has `longitude`, `time` and `s`. `%ALL` gives `acc`, `spd`, `aid` and a true `hdop` | Malformed; no accuracy |
| OwnTracks Booklet, `json.md` | `acc` in metres, `vel` in km/h, and the device only in the topic. A `waypoint` has `lat`, `lon` and `tst` | No accuracy. A region that was drawn became a position |
| gpsd, `gpsd_json(5)` | `device` is a port. `GST` has a `lat` and `lon` that are errors in metres | One device for all. A position near 0,0 |

## Where the shape is recognised

| Option | Outcome |
|---|---|
| Sniff each message in the server, then pick a reader | Files and `POST /v1/positions` would still misread, and gpsd's stream mixes classes in one message. Kept only for OsmAnd's JSON, whose batches are streamed and may name the device last |
| More aliases, such as `acc` | `acc` is also ignition and acceleration, and aliases cannot pass over a waypoint |
| Dialects inside the JSON reader, object by object | Chosen. The fast reader of flat lines pays one null check a member, and hands over only at `_type`, `tst`, or a `class` of gpsd's |

## Values with two meanings

**`hdop`.** A true HDOP times about 5 m is the error, and OsmAnd's is the error itself. Either way the value in metres is a lower bound. Multiplying by five would make OsmAnd's ordinary 20 m into 100.
Taking 0.9 as metres would claim too much, so values below 3 are ignored. A tracker that sends HDOP times 100 now looks poor; it can send `accuracy`. For that reason `hdop` is not read in CSV, in our own JSON, or from Traccar's other protocols.

**`speed` in a query.** Knots from Traccar Client, m/s from the other two apps, under one name. The User-Agent is only their HTTP library's. OsmAnd's usual URL shows itself by `hdop`, no `accuracy` and milliseconds.
GPSLogger with a copy of that URL and seconds is the same as a receiver that passes on NMEA's knots, and stays knots, as 0.3.0 promised. So does OsmAnd's speed once Traccar has forwarded it.

**gpsd's `eph`.** Probably 95%, where our accuracy is 68%, but its manual says "certainty unknown". It is taken as it is, which errs towards waiting.

**A topic as the device.** For gpsd or OwnTracks on a topic of no known form, the whole topic could be the id. But a gateway that republishes all vehicles to one topic would then merge them, and give wrong alerts. They are malformed instead, and [listed](malformed-list.md).

## Times

Go's `+0000 UTC` was one of a kind: an offset with a name beside it. JavaScript, mail headers and Python's `isoformat() + "Z"` do the same, and C, Java and Git put the year after the clock.
The offset settles it, and a name that plainly contradicts it is refused. Letters alone, such as `CST`, stay refused.
