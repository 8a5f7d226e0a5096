# Successions of single positions

Subject: Order and clocks. Status: current.

Positions are chained into runs as they come. In a batch with a reboot or a mistimed position, those chains can cross the break, and then no order of whole runs is right. With no times, a new count's numbers were also dropped as copies before its first one came.

| Option | Wrong of 2,000 trips with a reboot, a step of the clock, both, or a differing copy |
|---|---|
| Order whole runs | 105, 45, 38 and 12 |
| If that fails, take up to 256 held positions apart, and order each request for the fewest breaks. Hold low numbers with no time until their request ends | 37, 32, 26 and 10 |
| Also drop mistimed positions once the clock is back, see that by our own clock, and give a device with no usual interval time to prove its count | 25, 29, 15 and 10 on other seeds. This was chosen |
| Let such a succession overrule the signs of a useless counter | Not measured. It broke two cases of `DeafnessTest` |

A buffer in front of the whole stage was not built, because silence, erasure and retirement all look at the held runs.

Two guards proved necessary. Without the first, a sound backlog after a long outage passed for two leaps of the clock, in 9 of 20,000 trips, so a plain order by time wins. Without the second, live positions were dropped as mistimed in 6 of 20,000 journeys, so the clock must have come back live.

Taking runs apart is charged to the operator's allowance, and happens only where the search would otherwise run.
