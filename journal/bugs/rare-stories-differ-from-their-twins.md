# A few seeded stories differ from their twins

This is open. The developer, a model, found it in stories 100 to 799 of `TwinsTest`. `alsoInTheRarestStories` has the three that are left, and is marked as a known bug. Their causes have not been traced.

| Story | What differs |
|---|---|
| 661 | After an import fills its gaps, the last stay is in the next bay |
| 671 | A recording's job zone begins 42 ms before a reclassification, and a recomputation disputes the open stay |
| 735 | After an import, a device with no `seq` has 10 s less unobserved time |

Of stories 1,000 to 1,399, which no fix was fitted to, 10 differ in at least one check. Among them are 1247, 1285 and 1336, in which the twin seems to meet a dated revision before its date.
All 10 are recordings. For 1247 and 1285, the likely cause is a reclassification between two uploads. The live engine then applies every date up to our own clock, while `TrackRun.pass` makes each wait for the recording's.
