# Overload: refusing is not free

Subject: Waits and overload. Status: current.

## Problem

In a storm, senders offer far more than shards can judge. The queue must stay with the senders, live positions must get through, and
a flooding operator must delay only itself.

## What the owner does

Queues are per operator and per kind, live or backlog, and share each entry by bytes. Limits are in time, not bytes, because a byte of `port`
costs ten times a byte of `day`: an entry holds 80 ms of work at the recent cost per byte, and a queue whose head has waited 0.5 s is refused more.
A batch is classed by its first eight rows. A wrong guess changes who waits, never an alert.

## What went wrong

On three 4-core machines, `bench all --scale 1` with one node killed fell to between 3,000 and 270,000 positions/s, with the two survivors busy.
The log's writer had 1% of the CPU, and the network threads 16%. The arithmetic explains part of it: 64 gateways times 12 shards, each resending a 128 KB batch after
every 200 ms refusal, may offer 490 MB/s, and all of that is decrypted and validated before it is refused. So now a stream may always keep one batch waiting, until the queue
is 4 s old, and the time to retry grows with the wait.

That change was measured only on three 8-core machines, where two survivors drained the storm at up to 2.6 million positions/s. [All three disasters](full-scale.md) goes on from here.

A second collapse looked like overload and was not. With one of three 4-core nodes down, `day` sank to 150,000 positions/s while half the cores were idle. Each survivor
had taken about 700,000 major page faults. The log, kept longer for the absent replica, had pushed the mapped zones out of the page cache, and a thread that waited for a page held
one of the node's four turns to apply. Logs, checkpoints and position segments now leave the cache once they are synced, and the heap is 50% of memory instead of 55%.
With both changes the two survivors carried 800,000 positions/s at a p99 of 160 to 280 ms.

## Overload that feeds itself

While live positions were refused, waits stood still. Every device that had lost a position then held all its later ones:
one node had 257,000 devices holding 1.9 million positions. That costs heap and checkpoint time, which lowers the capacity. With an 8 GB heap the collector
made full pauses of 1.1 s, long enough for elections. A gateway that mixes operators stops every operator's waits, too.

Waits now [follow senders that say how far behind they are](cluster-wide-waits.md), so a cluster that is steadily 5 s behind still gives up a gap after 3 s
of input. The loop remains for HTTP senders, and for those whose window is full.
