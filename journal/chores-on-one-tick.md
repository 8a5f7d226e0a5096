# Brief chores run in turn on one tick

Subject: The data path's speed. Status: current.

## The problem

A node has about 80 chores, and each had a thread. They woke 330 times a second, and waking an idle core of a virtual machine takes about 35 µs. At scale 1 that was 40 to 52 ns a position, of 184 to 230 for all chores.
Nearly every period is how soon some fault is noticed, so none could be longer.

## Options

| Option | Verdict |
|---|---|
| One thread for all | Any chore that blocks, on a disk or a shard's lock, stops the rest |
| A scheduled pool, or virtual threads | Each hand-over wakes a second thread, and chores would queue behind readers |
| Have each chore woken by its work | Each needs a signal at every place that makes work, and a forgotten one is a hang |
| **Two threads take ticks of 50 ms in turn, and run what is due and has lately been brief** | One wake-up a tick. Whoever brings the next tick gives a thread to each round that is still in line, so none is over a tick late |

A round that is woken, or whose chore has lately taken over 2 ms, gets a thread of a pool. Raft's pulses and the watch on carriers keep threads of their own.

## Counting operators

Twice a second, each shard added up about 250 operators in each of its slices: 40 to 46 ns a position, nearly all of it cache misses, under the shard's lock.
Now only the largest eight are counted afresh, with those that are behind or have limits of their own. The others are counted when the shard has grown, or after 15 s, as small ones always were.

## Measured

Chores' costs are mostly fixed, so both columns are for 803,000 positions a second. The second run had a tenth of that load, on three cores, and six shards in place of twelve. So no row is the gain of one change.

| | Before, at scale 1 | After, at scale 0.1 |
|---|---|---|
| Times a second that a node's chores get a core | 330 | 130, of which 45 are punctual and 16 wait for one chore's disk |
| Waking, in ns a position | 40 | 3 on the tick, and the pool's |
| Counting operators | 50 | 9 |
| Checking the zones' journal, now 5 MB twice a second | 15 | 7 |
| All chores | 184 | About 90 |
