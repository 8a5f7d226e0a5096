# A feed cursor that is short at any size, with nothing stored

Subject: Requests, files and sinks. Status: current.

## Problem

A reader's place is a place in every shard's log. It must fit a URL, work on any node, and survive failovers and splits. At about 7 characters a shard, 12 shards take
95 characters and 2,000 would take 14,000.

## Places are stamps, by slots

An entry's stamp is its owner's time in microseconds, made to rise strictly, and both halves of a split carry on from it. A cursor maps runs of slots to stamps and names no shard. After a
split each half reads the segments that it inherited and passes over the other's slots, so no cursor is ever translated.

A place also counts the group in the entry and the alert in the group. One position in the port raises hundreds of alerts, and `limit` has to hold.

## Large clusters

| Option | Why not, or why |
|---|---|
| Store the cursor and hand out its name, as first designed | A replicated write of the whole vector for every page, an expiry for abandoned ones, and a feed that stops when that group is down |
| One common stamp, with each owner promising in memory to log nothing earlier | The promise does not survive a failover to a slower clock, and the reader would then skip alerts silently |
| One common stamp, made certain by the log | Chosen |

Above 32 shards the feed reads in rounds. A round has one stamp, and shards are read up to it in slot order, 32 at a time. A shard that has not logged as far is made to log an empty entry. The
cursor is then a finished run, a wave under way and an untouched run. A shard that is down, or whose clock has jumped ahead, stays as a run of its own and holds up nothing.

In `FeedTest`, a reader that has caught up on 2,000 shards holds under 32 characters. On 600, with random limits and splits, no cursor passes 450.

An idle reader would make an idle cluster log entries without end, so it first looks without closing the round and, finding nothing, keeps its cursor. The first test of that failed: the look put every idle shard at its
own last stamp and tripped the limit on runs, though that cursor is thrown away.

Clocks were a second mistake, found by reading. With the round's stamp taken from the reader's clock, an owner a few milliseconds behind could not close the round, and one ahead had
alerts beyond a page that claimed to have caught up. Now a reader that must have everything takes the stamp from the shards, and an owner whose tick falls short is ticked again after the time that it
lacks. A test runs 400 shards whose clocks differ by up to 300 ms.

At first a reader of a large cluster asked every shard in every round: twice 200 calls for each poll at 100 nodes, for each operator. Now the news described below reaches a node at second hand. The shards form √S branches, and a node with
waiting readers polls one owner in each, chosen at random, ten times a second. A reader asks only the shards that have alerted its operator, and an idle one asks nothing, as `FeedTest` counts. A round ends where the news of all busy shards has
reached, 100 to 400 ms ago. Readers with no `wait` still ask every shard, since they take an empty page as proof.

`now` asked every shard too, even for a reader of one. With a reader for each of 106 shards, a benchmark took 70 s to get ready, and each node opened connections to all others.

## Waiting

I first had waiting readers read the replica on their own node. Followers hear of a commit only with the next entry, so on a quiet shard that adds up to a heartbeat. Polling the owners instead costs readers × shards ×
rate: 3,000 operators at 20 polls a second would be 720,000 calls a second. Parking one question per reader and shard is still 72,000.

So each node parks one question per shard, whatever its number of readers. The answer names the operators that were alerted, and only their readers wake and ask. A shard whose watch has failed is passed over at once, so a failover delays only its own alerts.

Any replica's log is a correct prefix, so only a reader with no `wait`, who takes an empty page as proof, pays for a read barrier. A watch pays for one after each silence, which is how a node that is cut off finds out and sends its readers away.

An independent check then caught a waiting reader's page saying `caught_up` while it lacked an alert 1 to 20 ms old, in 5 of about 10,000 polls: I had taken a quiet watch as proof. Now the page says so only if every
watch has passed a barrier since the request began, or after a confirmed pass when the wait runs out.

With `bench --files` on the port files at 40,000 positions and 311,000 alerts a second, on a shared machine at a load of 40, one reader saw p50 102 ms and p99 379 ms, against an acknowledgement's p99 of 168 ms.
`waypost alerts` printed 7.4M as JSON in 9.0 s.
