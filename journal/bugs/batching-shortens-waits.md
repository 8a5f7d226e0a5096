# Batching shortened waits

Only a delay of over 0.5 s lengthened waits. But we make four shorter ones on purpose, and a position that reached us near the end of its wait could miss it by any of them.

| Delay | At most | Since |
|---|---|---|
| A node with many senders asks the small ones to gather | 300 ms | Never released |
| A sender that uses over 64 shards gathers unasked | 300 ms | 0.3.0 or earlier |
| A batch waits for its shard's next entry | 150 ms | 100 ms in 0.3.0 |
| The client's default linger | 25 ms | 0.3.0 or earlier |

My guess was that the third did no harm, since the entry that ends a wait also takes the queued batch. But the engine runs an entry's timers before its rows.

| Option | Verdict |
|---|---|
| A batch states its oldest row's age | It tells the shard only once the wait has ended |
| Count every delay, with no threshold | Each entry would have a different lead for each operator, and the archive saves leads with every row |
| Judge an entry's rows before its timers | It changes the engine and `replay`, and cures only the third |
| **Every wait starts 200 ms late (`Delay.LEAST`)** | Chosen for the last two. It is part of rules 4, so no entry or row has to state it. A larger counted delay replaces it |
| **A holdup of its own, `GATHERING`** | Chosen for the first two. A node asks for spacing only after it has reported one, and the report outlasts the client's obedience. Waits under way stand once for 300 ms |

Only the chosen two were built. The price is that a gap that is never filled holds its alerts for 3.2 s, or 3.5 s while senders gather.
A longer linger that a caller sets is the caller's own delay. A save that is slow by accident, but under 0.5 s, is still not counted beyond the 200 ms.

The audit's stories hold a short wait to exactly what the manual says, and so failed on the added 0.2 s. They now hold it to 3.2 s, with no more slack than before.
