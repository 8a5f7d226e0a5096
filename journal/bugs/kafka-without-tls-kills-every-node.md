# Kafka sinks without TLS, sent to a TLS port, killed every node
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Five such sinks made three nodes of 1,200 MB die of `OutOfMemoryError`, and again after each start.
- **Cause:** Kafka's client takes the first four bytes of any answer for a length, and allocates it. A TLS alert reads as 352 MB.
- **Fix:** `server` has its own `NetworkReceive`, which fails the connection at over 128 MiB. It serves sinks, sources and the SASL sign-in alike. The sink's error now names TLS among the things to check.
- **Wrong guesses:** Two ways were read and not built. The selector's private limit does not cover the SASL sign-in, and the producer connects before it can be set. A probe before connecting misses a port that changes later, and the addresses that brokers advertise.
- **Cost:** One class of Kafka to compare at each upgrade. No fetch may pass 128 MiB.
- **Test:** `ForeignPortTest`. On a real broker the three nodes now stay up.
