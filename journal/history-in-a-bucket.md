# History in a bucket

Subject: History and backups. Status: current.

Each copy of the history grows by 480 GB a day at scale 1, and could only be dropped. The aim was to keep a day on the disks and the rest in an S3 store, with one truck's day
coming back in under 2 s.

## A pack that was cut short

This came first, since objects need the same cure. A pack's first part is a whole segment, so a pack that was cut just after it passed every checksum. `CutPackTest` showed that a
read then gave only that part, with no error. A leading page in a new pack format would have left every stored pack as it was. So the manifest lists each pack's length, in bytes that 0.3.0
ignores. A pack of an earlier release is taken at the length that it has at the first checkpoint after the upgrade.

## Where the cluster notes that a segment is archived

| Option | Result |
|---|---|
| A small stub file in place of each segment | Not built. Transfers and splits would work unchanged, but a year is 2.7M files, which a new node would copy one by one |
| A logged command | Not built. Replicas can differ in how their segments are packed, so the log cannot name files |
| In the manifest, as part of the segment's id | Chosen. It travels as packs do, with the owner's checkpoint |

A thread sends objects, and the next checkpoint only swaps ids. An erasure's rewriting goes the same way. Doing that inside the checkpoint, as for local files, would have let
a store that hangs stop the log from being trimmed.

At first a spool was still thinned from its object inside the checkpoint. With the store down every checkpoint failed, and a split, which writes one on the apply thread, would have failed each replica.
Fetching before the order is logged would not help a new owner, and holding retention back would let one operator's dead sink keep everyone's alerts. So retention now only marks the id, and the owner thins it later (`Spools`).

## Deleting

An owner cannot delete what it drops, since the other half of a split and any replica that is behind may list it. So one member lists a day's objects, asks every member which it needs, asks again a second later, and
deletes the rest. Each upload has a random number in its name, so a deletion that comes late cannot hit a new upload of the same segment. The same sweep finds what a killed owner left behind.

### Two clusters with one id

Cloned disks, or both sides of an override, would sweep each other's objects.

| Option | Result |
|---|---|
| Delete only what this cluster uploaded | Not built. Both uploaded what they shared before they parted, so a short retention on a clone would still take it from the original |
| A lease in the bucket | Not built. Its holder would delete the other's objects |
| A mark that the sweeper changes at each sweep | Not built. A clone that starts between two sweeps knows the newest mark |
| A mark for each node, written every 3 s and listed in the control group | Chosen. Old marks are deleted, and one that comes back or was never listed stops all deleting. It costs a put per node every 3 s, and 12 s more for an erasure |

It rests on time: an original that cannot write for those 12 s, and has not renamed its marks since the copy, is not seen.

## Backups

My first plan was a backup that only names archived objects. Then retention would break every backup within the hour, an erasure would break it for all other devices in those objects, and a drill
would share objects with the real cluster. A backup therefore has its own copy. The price is twice the storage, and a restore that copies the whole archive before it serves.

## One truck's day

`experiments/ArchivedDay.java` has a day of one shard in 1,800 parts and 600 packs, with 3,000 devices of 1,000 operators. It reads through the store module, not through HTTP. The reader and SeaweedFS 4.18 shared four cores of a machine
whose load was over 300, so the times are rough.

| Reading | Requests | MB | Seconds, warm | With 20 ms more for each request |
|---|---|---|---|---|
| One request after another | 6,002 | 24 | 13.6 | Not run |
| 64 threads read ahead (chosen) | 6,002 | 24 | 2.1 to 2.7 | 2.8 to 3.9 |
| 128 or 256 threads | 6,002 | 24 | Not run | 3.1 to 3.8 |
| 64 threads, and each part's last 48 KiB in one request | 4,202 | 98 | 2.1 to 2.3 | 2.6 to 2.9 |

The first query of a new JVM took 5 to 8 s. **The aim is missed.** I expected latency to be the limit, but more threads gained nothing, so it seems to be the processor time of each request. Larger reads gained about a fifth for four times the
bytes, and were left out. The real cure is fewer parts: merge an hour's tracks by device when they are archived. That needs cursors that outlive the parts they point into.

Sending costs about 500 ns a position, on one thread, with the decoding that finds the segment's times.

## Queries for a period

Positions are filed by arrival and asked for by the device's time, so a query looks into every local segment. For a year in a bucket that will not do. One earliest and latest time for each object would be spoiled by a single
clock that says 1970, so an object has up to eight runs of hours. A large fleet with clocks that are wrong in every way will blur them, which costs time but no rows. That has not been measured.

## Left open

- The halves of a split each send the files that they share.
- A page of positions ends after 2 s in the archive. A shard's page of a feed ends after 16 objects. Pages of visits have [no such bound](bugs/archive-is-read-whole.md).
- A reader that waits for the store holds one of its operator's turns. A store that hangs holds it for 4 s, after which reads fail at once until a try in the background succeeds.
- Nothing scrubs the archive, and the main number has not been measured with it on.

## The timing of marks

These details of 0.4.0 go with [the manual](../docs/operating/archive.md).

A cluster that was started from copies of another's disks has the same id, and so do both sides of an [override](../docs/operating/failures.md#override). Each may need objects that the other has dropped or never knew.
So every node writes an empty mark to `PATH/CLUSTER-ID/nodes/` every three seconds, and a cluster deletes objects only after it has seen no marks but its own for twelve seconds.
