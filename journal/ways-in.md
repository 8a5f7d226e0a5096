# Trackers, MQTT and Kafka

Fleets already send OsmAnd, Traccar, MQTT and Kafka. The protocol details are from earlier trials. All four build their
rows through the same code as files do, which is why one trip gives the same alerts by each.

## A bad message is acknowledged

A refusal is the honest answer, and `POST /v1/positions` gives it. But these senders deliver oldest first and repeat until
accepted, so one unreadable fix would silence a device, or a partition, for good. We acknowledge it, count it and give the
cause wherever the protocol has room. A missing device id or a wrong key is still refused: no later fix would do better.

A fix marked invalid is saved with an accuracy of 100 km rather than dropped, so that it leaves no gap to wait for.

## MQTT on Netty's codec

The plan was Vert.x's MQTT server. Its endpoint, as its source shows, has no way to stop reading. A publisher faster than
the cluster could then only be buffered without bound or hung up on, and with QoS 0 hanging up loses positions. We put the
same Netty codec on a plain socket and pause it. In a flood of 300,000 QoS 0 messages from `mosquitto_pub` all were saved,
in under 5 s.

One batch a connection is in flight. Submitting each message as it came would be quicker for a client with a small window,
but a refused message could then be overtaken by the next. With a window of 1,000, one client got 30,000 QoS 1 messages
acknowledged in 2.8 s on an overloaded machine.

No session is kept. QoS 2 needs one only to drop repeats, and repeats are harmless here.

## Kafka: let the group do the failover

| Option | Why not |
|---|---|
| Shard owners consume, with offsets in the Raft log | Kafka's partitions do not line up with our slots, so each owner would read everything |
| One node holds a lease from the control group | Reading would stop when that group is down, and be bound to one node |
| **A few nodes form a consumer group, and commit after the save** | Chosen. It costs 6 s when a node dies, the least session that a broker allows by default |

The first two were ruled out on paper. After a rebalance two nodes may briefly send the same records. Both start from a
committed offset and go in order, so that only makes repeats. Three nodes drained 1.7M one-position records at about
400,000 a second, again on an overloaded machine.

The default group has a random suffix. With a fixed name, a staging cluster pointed at the production topic would join the
same group and silently take half the partitions.

Sources need the admin key. Kafka's client settings can name files and login classes, which no operator should choose.

## Not tried

A real Traccar server or phone app: their messages in the tests are assembled from the published formats and sent by curl.
