# Knowing what is on disk

Subject: Replication and failover. Status: current.

## Problem

Release 0.1.0 could lose an acknowledged entry with every disk intact. A former leader returns with three entries that were never committed. Ratis drops
them from memory, takes the new leader's in their place, and queues the work for a slow disk. The connection drops, and the leader repeats the call. Ratis
confirms a repeat from memory, which we knew, so we compared with its flush index. But that index still described the dropped entries.

`DurabilityTest` plays this out, and on the old code says "the acknowledged entry is synced only on [c]".

## Options

| Option | Verdict |
|---|---|
| Refuse repeats while a truncation is queued | Closes this case only. The same index decides a follower's commit index and a leader's own share of a majority |
| Keep the term and index of the last synced entry, and ask whether the log contains it | Wrong if an entry is dropped and then comes back from a third leader, with the first truncation still queued |
| Let the writer's queue drain before each truncation, and block until it is done | Sound, but votes would wait behind it |
| **Count the queued truncations, and let the writer report each sync** (`SyncedLog`) | Never blocks. Ratis gives no sign of a finished truncation but a call of `get` on a future of ours. If that changes, nothing is confirmed any more, which any test notices |

Only the last was built.

## The rest of the kind

I read every path of Ratis 3.3.0 that leads to a reply, a vote or a deletion.

| Trap | Found by | Now |
|---|---|---|
| It checks a leader's term under one lock, and logs the entries under another. A vote in between misses entries that are then confirmed | Reading | Appends and votes take turns, and the term is checked again at confirming |
| A follower's commit index follows the stale flush index, so a checkpoint could lie ahead of a log that contradicts it | Reading | Nothing is applied before it is synced here |
| A new leader with a truncation still queued counts its stale index towards a majority | Reading | It asks for no vote until its whole log is synced |
| The leader took a follower's commit index as proof of a match | Reading | Each reply carries the follower's own record |
| Installing a checkpoint could drop entries that a new leader had just had confirmed | Reading | The record is frozen first |
| It gives up on a hung writer after 3 s and frees its buffer, while the next run opens the same files | Reading | We wait for the writer |
| On first start it deletes the log's folder, which we had synced, and makes another, which nobody synced | The very first run on simulated disks. I took it for a bug in the simulation | A placeholder file keeps it from formatting |
| A truncation is several steps with no sync. A crash inside it looked like damage, and two such left no quorum | Reading; then 37 of 80 schedules failed on the old code | A synced note, by which the next start finishes the job |
| After a failed write, closing can spin for ever | Schedules: one hung in the first 120 | `UpdaterStop` |
| A candidate and a vote change the term under different locks | See below | `Ballot` |

On ext4 the two traps about unsynced names and truncations are mostly hidden, since one sync commits the whole journal. We do not want to depend on that.

## "Its term could not be written"

This restarted replicas on healthy disks. My first answer was that the check was wrong: it sampled twice a second, could not tell a write under way from a
failed one, and started its clock before a cold JVM had loaded Ratis. That was true, a test showed it, and I made the check exact.

The message came back within half an hour, so the writes really failed. `LeaderElection` says `synchronized (server)`, but its `server` is a wrapper made for each election,
not the object that everything else locks. So a candidate and an incoming vote write the same temporary file at once. Foundings showed it most, since all three
stand together. The same race lets a replica vote for itself and for another in one term. I did not see that happen.

| Option | Verdict |
|---|---|
| Take the wrapper's lock too | Deadlocks: a vote waits for the election's thread to end |
| Replace `LeaderElection` | Hundreds of lines to keep in step |
| **Replace the small class that writes the term, and pass each vote through a record of our own** | The term was already in a mapped word of ours. Treating the vote as spent after a restart means that it needs no file. A vote costs one sync where it cost three, and needs no free space |

One gap is left. Ratis decides that it has won and takes office in two steps. A thread that stalled between them through a whole later election would lead in a term that it did not win.

## A follower's full disk

The owner used to refuse positions if any running replica was full. Merely going on would have that follower eat its reserve, and then its node's other groups could
not write either. So it is sent nothing while the others are a majority, and is fed again once they are not, since it must then take the entries that make room.
The price: a retention frees nothing on a disk that alone is full. It needs more space, or its node must leave.

## Testing with disks that forget

| Option | Verdict |
|---|---|
| A seam in our own file code | Misses Ratis's syncs and its missing ones, and cannot run an old release |
| A preloaded C library, or FUSE | Needs a compiler or privileges |
| **A Java agent on the JDK's two `force` methods** | Sees every library, in any release's jar, and the same code serves one JVM and real processes |

It keeps a copy of each inode as of its last sync. My first power cut rebuilt the folder from those copies, which would have made each node take itself for a restored copy, so it now changes only what is lost.

Crashes at random times did not notice a missing sync of the truncation's note in 160 schedules. Crashing at the n-th sync from now did.

Each sync was then left out in turn, with `-Dwaypost.omitSync`:

| Sync left out | Outcome |
|---|---|
| A log entry; a new segment's name; the term | A violation at the first acknowledgement or election |
| Lowering the mark; the truncated file and its folder; a checkpoint, its name, or one received; a new replica's files | Damage found within the first 40 seeds |
| The truncation's note; the names found at a start | Damage, at seeds 106 and 319 |
| The last segment at a start | Seed 95 never recovered. I did not confirm that this was why |
| Removing the note; an installed checkpoint's name; a new replica's name; closing a segment; cutting a torn tail | Not noticed in 160 seeds, before crashes were aimed at syncs. By my reading a later sync covers the first three, and the next start accepts or repeats the last two |
| A new segment's header | Of no use by the same reading, so it is gone |

The fault test's edits had been moved minutes ahead of their positions, because a load that waits for an edit breaks promise 6 by itself. Going back to 30 s would bring
those false failures back, and 30 s is hardly a race. A separate operator now sends positions the moment that its edit is acknowledged.

## Runs

| Test | Build | Outcome |
|---|---|---|
| Schedules 1 to 2,000, and 2,001 to 4,000, on an 8-core machine | b55f655; e895886 | None failed. 103,504 and 99,677 acknowledgements were checked |
| Schedules 1 to 2,000, on a shared machine | cd47d10 | 11 did not pass. One lost a race for a port and one hung on its own held sync; both were faults of the test, and are fixed. Nine found no leader in 30 s, all within one minute at a load of 166, when schedules took four times as long as usual |
| `DurabilityTest` | 0.1.0 | Fails at its first entry, for the unsynced folder |
| Schedules | 0.1.0 with only that folder mended | 37 of 80 and 115 of 300 failed, nearly all on false damage or no recovery. One showed an acknowledged entry on a single disk |
| `faults`, seeds 21 to 24: 60, 60, 45 and 35 faults, the last growing and shrinking | b55f655 | Promises 1 to 4 and 6 held |
| `faults`, seeds 11 and 12, 70 each | f222daf; cd47d10 | They held |
| `faults --only relapse,power-cut-all` | 0.1.0 | Control, catalog and three shards never regained a quorum |
| `faults --only relapse` | 0.1.0 with that folder mended | Two shards never did |
| `faults --only power-cut-all`, without the log's sync | b55f655 | 260 acknowledged positions lost |

The slowest alert of those `faults` runs took 47 to 122 s. The four that I looked at began at a power cut of all nodes or just before one, with further faults following, on machines
with five times as many runnable threads as cores, where a node took 17 s to start. In one, the last position was acknowledged 27 s after the last start began. I did not profile that.
