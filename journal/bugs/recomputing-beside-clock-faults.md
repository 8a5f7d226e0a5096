# A recomputation can change a visit beside a fault of the clock

This is open. The developer, a model, found it with `TwinsTest.norAfterFaultsOfTheClockOrTheCounter`, which is marked as a known bug.
Of 300 trips with one to three faults each, a recomputation with nothing new changed a visit in 9, and named a stay as still going on in 4.

These causes come from reading the differences. The stretch after a fault is judged by a new engine, which has not learnt the receiver's noise and may choose the next bay.
And the live engine moves the start of an open stay when it goes over to a new clock, which a stretch by itself does not show.

Keeping rows with no fix in their places, and dating rows with no time as the engine does, took the count from 25 to 13. Carrying the filter across a fault has not been tried.
