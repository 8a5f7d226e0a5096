# After a wrong clock, an erasure was done and left positions

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Nodes booted ten hours ahead, and were put right. Two devices were then erased, and all 20 of their positions could still be read. By the code, an erasure that was ordered while the clocks were ahead also dropped ten hours of later positions.
- **Cause:** Rows and the order were dated by stamps, which stayed ahead.
- **Fix:** [A clock for stamps](../stamps-after-a-wrong-clock.md) dates both. A row came before an erasure if its segment did. [An order that is itself dated ahead](erasure-by-a-fast-clock.md) is still open.
- **Wrong guesses:** See that entry.
- **Cost:** None known.
- **Test:** `SetBackClockTest`, `StampClockTest`.
