# Held runs filled the heap of a starved node

- **Found by:** `AbuseIT.fiftyThousandCountersThatSkip`, once, in the last whole CI before release 0.6.0. A model that tested 0.6.0 then made it repeat, with a straggler in every fourth round and nodes that stand still in turn.
- **How it showed:** Three nodes had one core and 2 GB each. They fell behind, full collections came every few seconds, and one ended with `OutOfMemoryError`. On a survivor, 1.3M each of `Run` and `Fix`, and over a million each of `Gap` and `Backlog`, took about half of 1.4 GB.
- **Cause:** A wait for backlog starts again whenever we keep its operator's backlog waiting. So a slowed operator's gaps never end, and each further gap of a device added a held run of about 700 bytes. Any tracker that loses positions does the same, whether or not its counter skips.
- **Fix:** Once a device holds over eight runs while its first gap waits for our sake, `Bundles` makes one of those that came in order. The positions then take a few bytes each, and go to disk in blocks. The run keeps the longest of the waits as `Run.within`, and takes in what its gaps lack.
- **Not taken:** Ending a wait once its own device has sent later rows for that long. One of three requests that share a backlog looks just so while we refuse the other two, so our own delay would have cost a sound tracker its alerts.
- **Wrong guess:** that runs could be joined after any position. The short ways for uploads skip that step, so `UploadTest` found two states for one log. They are now joined only when a new run begins, which no short way does.
- **Cost:** Such a run cannot tell when it is whole, so it waits out its longest wait even if all has come. A shuffled backlog is not joined, and only the memory budget bounds its runs.
- **Test:** `SlowedBacklogTest`. After 400 rounds a device held 58 to 66 KB by the engine's count, and must now hold under 20 KB. `AbuseIT` is unchanged.
