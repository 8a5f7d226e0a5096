# A count that restarts from the same values is taken for a replay

- **Symptom:** A tracker restarts its counter and its clock from the same values, loses its first 32 positions, and sends the next in batches. They give no alerts.
- **Cause:** By number, time and arrival they are a replay from midway, and nothing else shows a fault. So they are not [looked up](../looking-up-each-position.md).
- **Fix:** None. Looking up every old position that ends a silence would tell. But a gateway that replays its whole fleet would then hold up each device's live positions behind one thread's look-ups. That cost was not measured.
