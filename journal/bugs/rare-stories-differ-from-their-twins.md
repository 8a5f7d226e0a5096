# A few seeded stories differ from their twins

This is open. The developer, a model, found it with `TwinsTest`. Of its stories 20,000 to 22,499, which no fix was fitted to, 13 fail at least one of the four laws. Before the [control run](../control-runs.md) and the fixes beside it, 10 of 400 narrower ones did.
`alsoInTheRarestStories` is marked as a known bug. The causes below come from reading each run's alerts, and no fix has been tried.

| Stories | What differs | Likely cause |
|---|---|---|
| 20,939, 20,210 | A device whose clock is two hours off gains or lacks visits to a dated zone | A sweep applies dates by our clock, and leaves no alert that would start a review |
| 21,345, 22,348 | A job zone begins and ends within a silence, and only one side has its visit | Whether the sweep finds the device depends on the pace at which its positions came |
| 22,485 | A stay that a date ends lacks 50 s of `unobserved_s` | The two engines sweep at different moments |
| 21,241 | An import just before the first live position lacks a visit | It counts as history, and meets the zones of its import |
| 20,365, 21,238, 21,331, 21,341, 21,377, 21,626, 21,814, 11,116 | A time, an `unobserved_s` or a short visit, or only the control run | Not traced |
| 661 | After an import, the last stay is in the next bay | A recomputation leaves a stay that is still going on |
