# Backlog in small batches got next to nothing while live positions waited
- **Found by:** a model, in the timeline of `bench all --scale 0.05` on starved nodes.
- **How it showed:** for most of a minute only the live rate was saved. The few old positions that the storm's gateways send first waited 130 s, with the whole storm behind them.
- **Cause:** while live positions waited, an entry took one batch of backlog, and then backlog rested for ten times its work. That is a tenth of the time only if batches are full.
- **Fix:** it takes up to half a portion, about 13 ms of work, before the same rest. With batches of 1 kB, backlog had 9 ms in 10 s, and now has its tenth.
- **Cost:** live positions on an overloaded node lose that tenth, as they did beside full batches.
- **Test:** `SchedulerTest.howeverSmallItsBatchesAre`.

## Held positions starved alike

Once a storm's rows have all been saved, about half are still held behind lost positions. While live positions waited, each entry was granted 300 of them. In `SchedulerTest` that is 5,760 a second on a whole core,
or under 1% of its time, while backlog's tenth lay unused. They now get that tenth whenever no rows of backlog are waiting or resting, which is over 100,000 a second.
An owner whose standby is behind still grants only the hundredth.

This may be why [a storm's last alert](../uploads.md) once came 180 s after its drain. No cluster run has shown that, or what the change costs live positions.
