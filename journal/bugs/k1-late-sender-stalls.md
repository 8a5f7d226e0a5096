# In deep overload a late sender's waits ran on while its batches lay in a socket
- **Found by:** the developers of release 0.2.0, models, with the fault test on nodes of one core.
- **How it showed:** 25 of 808,641 alerts differed. [our-delay.md](../our-delay.md) has the runs.
- **Cause:** A lane writes up to 16 batches at once, so one shard's next batch can lie behind dozens for others. After 15 s its owner took the sender for idle. Nodes reported how long they had held rows, and not the rows' age. A connection's first batch was also taken to have lain for no time.
- **Fix:** Nodes report the age too (`BEHIND`). A late sender stays late through an outage, and while any node holds rows of it as old as its silence. A wait begins from its own operator's newest batch.
- **Wrong guesses:** Letting that age lengthen the waits of every shard: fast shards then followed the slowest, minutes behind. A shard now caps it by what it has itself logged.
- **Cost:** A new message between nodes, so the cure holds once every member runs this release.
- **Test:** `OverloadSimulationTest.aLateSenderThatIsSlowToBeReadEndsNoWaitEarly`, `WaitClockTest.aLateSenderStaysLateWhileANodeHoldsRowsAsOldAsItsSilence`. Without the fix, 11 of the simulation's 12 seeds fail. The run of seed 6505 with one kill was repeated once on three pinned cores, and held promise 6 on 808,648 alerts. Those cores are faster, and the slowest alert took 11 s, so it was no deep overload.
