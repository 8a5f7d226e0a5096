# Keeping a sender's order through failures

Subject: Waits and overload. Status: current.

## The problem

The contract says that server failures and retries never reorder what one client sent. A pipelined client has several batches
in flight to a shard, and earlier trials found that Ratis may fail one request and commit the next. A client also cannot tell a
lost batch from a lost answer, and the shard may split between a batch and its retry.

## Options

| Option | What it needs | Why not |
|---|---|---|
| One batch in flight per shard | Nothing | A batch waits for the last one's commit, 50 to 100 ms under load, which adds that much to every alert |
| Kafka's way: a lasting sender id, with each batch's number kept in replicated state | A table in every checkpoint, an expiry rule, and a meaning for the numbers after a split, where a batch's rows belong to two shards | It buys exactly-once saving, which we do not need: the engine drops repeats by `seq` |
| **A new stream after any doubt** | The shard takes batch 0, or the next batch of a stream that it remembers | Chosen |

The first two were ruled out on paper and not built.

With disposable streams, the shard may forget its table at any time: forgetting only causes a refusal and a new stream. Nothing is
checkpointed, and a split needs no rule, because the client sorts its unacknowledged rows into the new shards and starts new streams.
The old stream may still be saving while the new one runs. Both are in order, and the new one starts no later than the first
unsaved row, so the first copies are in order however they interleave. The price is that up to 16 batches per shard are archived
twice after a failure.

`BinaryProtocolTest` holds the client to this with shards that refuse 5% of batches, lose 5% of answers, answer out of order,
split nine times and restart each node.

## One implementation for every way in

HTTP, the trackers and Kafka need the same thing on the node: sort rows by shard, batch, retry, follow splits. So `OrderedSender`
knows only a `Transport`. The client's transport is sockets, and the node's is a method call. A node keeps one sender per operator.
A single shared one would make larger batches, but shards refuse by operator, and one refused operator would stall the lanes of all.

## Finding a frozen node in time

The slowest alert through a failure may take 3 s, and an election takes up to 1 s of that. A time-out on acknowledgements that
short would also fire whenever a shard is merely busy, and then resending doubles the load. So two questions are kept apart:

- **Is the node alive?** A node that owes answers sends heartbeats. 1.25 s of silence closes the connection. Silence is counted in
  ten ticks, so that the client's own pause is not blamed on the node.
- **Is it still the owner?** After 400 ms with no answer, the client only asks other nodes for the layout, and resends only if
  they name another owner.

A node that failed is probed in the background and gets no batch until it greets again. Otherwise a frozen node, whose kernel still
accepts connections, would cost 1.25 s on every return to it.
