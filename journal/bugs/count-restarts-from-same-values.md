# A count that restarts from the same values is taken for a replay

- **Symptom:** A tracker restarts its counter and its clock from the same values, loses its first 32 positions, and sends the next in batches. Those within 32 of the old count's end give no alerts, nor do those beyond 256 in the first batch.
- **Cause:** By number, time and arrival they are a retry or a long replay, and nothing else shows a fault. So they are not [looked up](../looking-up-each-position.md).
- **Fix:** The others are looked up once the device has not gone on for a minute. Looking up every old position that ends a silence at once would tell. But a gateway that replays its whole fleet would then hold up each device's live positions behind one thread's look-ups. That cost was not measured.
