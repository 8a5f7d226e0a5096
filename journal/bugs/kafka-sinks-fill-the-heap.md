# Healthy Kafka sinks filled the heap
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** With a sink for each operator, 32 partitions and 100 alerts each, a node of 1,200 MB died at the 114th operator.
- **Cause:** One record opened a batch of 256 KiB for its partition, and each producer's pool kept all its batches for good.
- **Fix:** The pool keeps none, and a batch has 64 KiB. Open batches would fill the heap in the same way while brokers are silent, so `KafkaWindow` lends them from a sixteenth of the heap. A sink may always have one.
- **Wrong guesses:** Sharing producers was not built, since one sink's bad record closes a producer. Nor was a small pool of them, in which dead brokers would take all places.
- **Cost:** At first, stalled sinks [slowed the others](hung-kafka-sinks-slow-other-operators.md). Each sink that has sent still has a producer with a thread, which no budget counts. One that has not connected took 100 kB. Only 300 sinks were tried.
- **Test:** `KafkaWindowTest` for open batches, and `KafkaSinkMemoryIT` for idle ones. On a real broker, 300 sinks now deliver all 30,000 alerts.
