# The audit failed a wait that a starved node had rightly lengthened
- **Found by:** the developer of the order stage, a model, with two audits at once on seven cores.
- **How it showed:** The story `sleeper_wakes` failed in both rounds of one run, with a wait of 3.75 s. On seed 7 its second round comes just as cold nodes take over after a fault.
- **Cause:** The story allowed only for its own operator's slow saves. A node that is slow to read its sockets [lengthens every operator's waits](stalled-event-loop-ends-waits.md), and must. Reads took up to 1.6 and 2.9 s at those times.
- **Fix:** The check `short_waits` replaces the claim. It has the same limits, but a slow read of the last 20 s counts as a delay too. Reads wait for nobody's positions, so another operator's slow saves still excuse nothing.
- **Wrong guesses:** That the probes of zones would do as a measure. They are a quarter of all, and can miss a stall of half a second.
- **Cost:** For 20 s after a slow read, the check allows more than it did: up to 9.2 s, since a probe gives up after 3 s. It still tells the short wait from an outage's.
- **Test:** `tamper` plants a wait of 3.21 s with no delay. `HabitTest` holds the three kinds of tracker to 3 s exactly, `OrderTest` holds the status to each wait's true end, and `WaitClockTest` shows that another operator's delay adds nothing.
