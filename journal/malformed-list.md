# Where the list of malformed messages lives

Subject: Requests, files and sinks. Status: current.

A tracker's message that cannot be read has to be acknowledged, or it blocks the device. Release 0.3.0 left a counter and one log line in 10 s, neither of which an operator can see.
That is how every position of a Traccar server could be dropped unnoticed. The list must show on any node and outlive a node, and a flood must not harm others.

| Option | Why not, or why |
|---|---|
| A control table | Every node holds every row, and the group also orders keys and placement. One operator's broken fleet would write to it without pause. Writing only every 30 s, as a source's `last_malformed` does, loses what a dying node had |
| Rows in the shards' logs | The most durable, but a message with no device has no shard. It would need a new kind of entry, storage and query, for something that is only a diagnosis |
| Each node's memory, gathered on request | Simple, but a node's death hides what it acknowledged |
| That, with copies on the next two members and a file | Chosen |

Only the chosen one was built, so there are no figures for the others.

The acknowledgement waits for one other node to have the item, for 1 s at most. Copies go in rounds 20 ms apart, so a flood costs 50 calls a second whatever its rate,
and a batch with no malformed message waits for nothing. If no other node answers, it is acknowledged all the same: positions behind it matter more than its copy.
Each process counts under an id of its own, so copies are merged by taking the newer, and different processes' counts are added.

I first meant to group causes with their values taken out, so that `lat "x1"` and `lat "x2"` are one item. Over HTTP the sender is only a key, so that would hide all but one of a fleet's broken devices.
Items are now exact, and the stripped form only chooses what to drop when the list is full: the oldest of the commonest kind. One rare cause thus outlives a thousand common ones.

An item shows the start of its message, which may hold a place. Whatever erases a device's data will have to clear these too. Anything shaped like a key is hidden, since a reader may have fewer rights than the sender.

## How the list is kept

These details of 0.4.0 go with [the manual](../docs/integrating/trackers.md).

Any node gives the whole cluster's list. An item is copied to another node before its message is acknowledged, and is on disk within 5 s.
A node keeps up to 100 items of each operator for 7 days, and lists up to 20 rows of one message. When the list is full, the commonest kind of cause makes room.
