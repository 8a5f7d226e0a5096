# Retention drops positions early if most clocks leap during a restart

- **Found by:** a reader of the journal, a model.
- **How it showed:** Only in `LogClockTest`. It has not been run on real nodes.
- **Cause:** [Nothing in the cluster](../doubtful-times.md) tells such a leap from an outage of the same length.
- **Still open:** Nothing has been built. Expiry could wait an hour after any large gap, in case the clocks are set right. That would keep history past its age after every real outage, and would not help against clocks that stay wrong.
- **Test:** `LogClockTest.rowsAreNoOlderBecauseAllClocksLeaptDuringARestart`, which is expected to fail.
