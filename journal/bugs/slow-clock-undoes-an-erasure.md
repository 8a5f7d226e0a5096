# Clocks that were a minute behind undid an erasure for good

- **Found by:** a model that tested the first fix for wrong clocks. No release had it.
- **How it showed:** The order's date moved back a minute. Its positions were saved when they were sent again, a restore showed them, and a feed from a time skipped alerts.
- **Cause:** A set-back dated orders back, also in the control table. It stayed for good once the slow clock had passed the old stamp. A second boot by a fast clock also moved such a date forward, over positions that had been saved since.
- **Fix:** An order keeps its date, and [a step is forgotten](../stamps-after-a-wrong-clock.md) when the time catches up.
- **Wrong guesses:** That a set-back which is not undone shows that the clocks had been ahead.
- **Cost:** [An order that is dated ahead](erasure-by-a-fast-clock.md) drops later positions again, as in 0.6.0.
- **Test:** `SetBackClockTest.noSequenceOfWrongClocksNarrowsAnErasure`, `StampClockTest`.
