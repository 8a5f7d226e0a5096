# Some trackers with a fault are still misjudged

The developer of the order stage, a model, found this with `WorkdayTest`. It is still open.

| Fault | Wrong of the first 1,000 trips in 0.4.0 | Now |
|---|---|---|
| A reboot | 122 | 51 |
| A clock that steps | 453 | 73 |
| Both | 767 | 105 |
| A differing copy | 183 | 16 |

Those seeds were used for the work. The first column also counts up to four mistimed positions with no `seq`, which the test no longer asks to be judged, and a few silences that its own limit caused.

## Cause

Only some were traced.

- With no times, a new count that comes in batches looks like a replay.
- A few positions whose clock is wrong just after a reboot can be put in the past.
- A fault still sends an uneven tracker's whole batch to the search, which prices steps in usual intervals.

## What is left to try

The search could keep each believable stretch whole, and only order the stretches.

`WorkdayTest.noneWithAFaultIs` is expected to fail, with one seed for each fault.
