# A recomputation changed visits beside a fault of the clock

The developer, a model, found it with `TwinsTest.norAfterFaultsOfTheClockOrTheCounter`. Of 300 trips with one to three faults each, a recomputation with nothing new changed a visit in 9, and named a stay as still going on in 4.

**Cause.** The stretch after a fault was judged by a new engine, which had not learnt the receiver's noise. And the live engine moves the start of an open stay with the clock, which a stretch by itself does not show.

**Fix.** A [control run](../control-runs.md), which has the cost. None of the 300 trips changes now.

Before that, keeping rows with no fix in their places, and dating rows with no time as the engine does, had taken the count from 25 to 13.
