# A thread that could not start ended chores and sinks for good

- **Found by:** a model that reviewed the design of 0.6.0, by reading.
- **How it showed:** In tests only. After one refused thread the due chores never ran again. One error in a lane left it busy, and one in `LaneStarts` stopped all of a node's sinks.
- **Cause:** `Ticker` had taken the chores off its list before it asked for threads, and the failure also ended the thread that brings the ticks. The loops of sinks and of a Kafka source caught only some failures. Reads took a thread each, with no bound for the node.
- **Fix:** A chore that gets no thread is due at the next tick, and the ticks go on with one thread. Those loops log any failure, pause and go on. A node runs 256 scans at once, and 128 reads each of its disk and of the archive.
- **Wrong guesses:** That the process should end at any uncaught failure. Libraries and single requests throw those too, and a node that is short of threads would hand its load to the next.
- **Cost:** A scan that waits 8 s for a thread is refused with a 429.
- **Test:** `TickerTest`, `ChoreTest`, `LaneStartsTest`, `ReadThreadsTest` and `DiskThreadsBoundTest`. No node was run under a limit on threads, and the changes to `Metronome`, `SinkLane`, `ShardDelivery` and `KafkaReader` have no test.
