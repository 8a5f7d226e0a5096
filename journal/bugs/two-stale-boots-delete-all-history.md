# Two boots with one stale date deleted all history

- **Found by:** a model that tested the first fix for wrong clocks. No release had it.
- **How it showed:** A node with a retention of 30 days booted twice with a date 90 days ago. A minute after the right time came back, all its history was gone.
- **Cause:** The leap to the right time undid only the last set-back, which was the small one between the boots. All history then counted as logged 90 days ago.
- **Fix:** [Each step replaces the last](../stamps-after-a-wrong-clock.md), so a leap ages nothing.
- **Wrong guesses:** That the size of a leap shows which set-back was the mistake.
- **Cost:** [A stop during a lead starts the ages again](stops-while-stamps-are-ahead.md).
- **Test:** `StampClockTest`, with 200 seeded sequences of wrong clocks.
