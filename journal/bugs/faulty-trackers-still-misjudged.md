# Some trackers with a fault are still misjudged

The developer of the order stage, a model, found this with `WorkdayTest`.

| Fault | Wrong of 2,000 unused trips, before `Succession` | With it | With [single positions](../successions-of-single-positions.md) |
|---|---|---|---|
| A reboot | 123 | 94 | 25 |
| A clock that steps | 155 | 49 | 29 |
| Both | 198 | 39 | 15 |
| A differing copy | 38 | 20 | 10 |

The seeds are those from 7,000,000 on, and from 300,000 on in the last column. Seven of the 38 are false silences, some or all of them the test's mistake: it counted the copy as a sign of life.

## Cause

One fault sent an uneven tracker's whole batch to the search, which prices steps in usual intervals. With no times, a new count that came in batches looked like a replay. With whole minutes, its positions were no sign of life.

## What was fixed

`Succession` keeps each stretch between two breaks whole, and takes the stretches as they came if their places join up and our clock leaves no time for an outage. With no times, a count's first number at another place is new.
`WorkdayTest.aFaultMovesNoSoundPositionBesideIt` has four seeds that were expected failures.

The first version of `Succession` found leaps in sound backlogs of over half an hour, and in late ones from a truck that was back at the same place. It now yields to the stated order, and to any gap that a run fits.

## What was left

Only some were traced.

- With whole minutes, a shuffled batch with a reboot in it can pass for a random counter.
- A fault comes before the device has a usual interval, while several seconds of its positions are held.
- A differing copy lies on the way ahead, or in a step that was remembered as a gap.
- A change of rate at the very break puts the next place, or our clock, outside what the usual interval allows.

[The order of a live device](../live-order.md) mends these. `WorkdayTest` has a seed for each cause.
