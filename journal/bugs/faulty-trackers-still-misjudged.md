# Some trackers with a fault are still misjudged

The developer of the order stage, a model, found this with `WorkdayTest`. It is still open.

| Fault | Wrong of 2,000 unused trips, before `Succession` | Now |
|---|---|---|
| A reboot | 123 | 94 |
| A clock that steps | 155 | 49 |
| Both | 198 | 39 |
| A differing copy | 38 | 20 |

The seeds are those from 7,000,000 on. Seven of the 38 are false silences, some or all of them the test's mistake: it counted the copy as a sign of life.

## Cause

One fault sent an uneven tracker's whole batch to the search, which prices steps in usual intervals. With no times, a new count that came in batches looked like a replay. With whole minutes, its positions were no sign of life.

## What was fixed

`Succession` keeps each stretch between two breaks whole, and takes the stretches as they came if their places join up and our clock leaves no time for an outage. With no times, a count's first number at another place is new.
`WorkdayTest.aFaultMovesNoSoundPositionBesideIt` has four seeds that were expected failures.

The first version of `Succession` found leaps in sound backlogs of over half an hour, and in late ones from a truck that was back at the same place. It now yields to the stated order, and to any gap that a run fits.

## What is left

Only some were traced.

- With no times, a new count whose batch is not oldest first is dropped as a replay before its first number comes.
- A run of a skipping counter can be chained across a mistimed position. `Succession` orders whole runs, and would have to take them apart.
- A change of rate at the very break puts the next place, or our clock, outside what the usual interval allows.

`WorkdayTest.noneWithAFaultIs` is expected to fail, with one seed for each fault.
