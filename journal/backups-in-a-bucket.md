# Backups in a bucket

Subject: History and backups. Status: current.

A backup needed a folder as large as the whole history, and a scheduler. At 480 GB of history a day that is a second set of disks, in the same
building as the first. The aim was a backup every five minutes to an S3 bucket, with no local copy.

All times here are from three cores of a busy machine, with a cluster that held next to nothing. Nothing has been measured at scale.

## The client

| Option | Result |
|---|---|
| AWS SDK 2.59.7 on the JDK's `HttpURLConnection`, with STS and without its Netty and Apache clients | Chosen. The jar is 100.7 MB, where 0.3.0's is 90.2 MB. A backup to a folder loads none of its classes and takes 1.9 s. One to a bucket takes 2.8 s |
| MinIO's client | Not built. "The usual `AWS_*` settings" are whatever the SDK reads, and it would bring another HTTP client |
| Signing requests ourselves | Not built. Small, but roles, profiles and retries would be ours to keep |

Uploads carry `Content-MD5`, the checksum that stores have known longest. SeaweedFS 4.18 refused a wrong one with a 400, for a whole object and for
a part. An upload holds one part of 16 MiB in memory. Reads go in ranges of 8 MiB, so the SDK's retries cover a connection that breaks in a long file.

## Overlapping runs

A folder has a file lock. A bucket has none.

- **A lease in an object** was not built. A run that is paused past its lease wakes up and deletes files anyway.
- **Only a conditional write of the list** is not enough. The old clean-up deleted whatever the list did not name. A run that stalls just after writing its list
  would delete the next run's files.
- **Listing just before that write** was my second guess, and is also wrong. A run that is bound to lose can upload a new segment, which the winner then
  sees as unneeded while a third run takes it as already sent.
- **Chosen:** the conditional write, and a run deletes only what it wrote or found before it copied any shard. A segment that is older than its copy and not
  in it has left the cluster for good. It needs no clock. The loser's files go with a later run.

`BucketTest` takes a whole second backup while the first stalls at its first write, at its list and at its first deletion.

## Sending only what is new

- **The catalog** was one file, written anew with each backup. In a bucket that would send all 20M zones every five minutes. New records now go in files of
  their own, and 16 small ones are merged. Copying the old part within the store would have kept one file, but only S3 has that, and only from 5 MiB. A list with
  additions has format 2, since 0.3.0 would restore it short. A backup of a cluster that still runs 0.3.0 has none, so it keeps format 1.
- **Segments** in a folder are all read through at each run. For a bucket the list keeps each object's size and ETag, and only one that differs is read. Rot that
  the store itself does not notice is found only by a restore.
- **With no file, a segment is checked as it passes** (`SegmentStream`). I expected its checksums to show every cut. The test showed that a pack that is cut after its
  first part is a whole segment, to the check of files as well. So the listed size is now tested too, at each backup and at a restore.

## The age

The command tells the cluster how long it took, and the cluster keeps the start in a control table. So the metric comes from nodes that are scraped anyway, and
goes on rising when the command is dead. One threshold cannot suit both five minutes and a nightly job, so the interval is a metric too.

## Left open

- A place holds one backup. A restore that takes longer than the interval fails, with a clear error, unless the backups are stopped. Keeping replaced backups
  for a while would cure that, at the price of every device's state for each.
- Shards and files go one at a time, and each run sends every device's state.
