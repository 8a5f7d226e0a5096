# A few seeded stories differ from their twins

All that were traced are fixed, but for one step that cannot be decided. The developer, a model, found it with `TwinsTest`. Of its stories 20,000 to 22,499, 13 failed at least one of four laws. These kinds were traced and fixed, and their stories, which failed before, are now in every run.

| Stories | Cause | Fix |
|---|---|---|
| 20,365, 21,377, 22,348 | A date passed while a batch was on its way, so the sweep came an hour later, and nothing started a review | The engine asks for a review if a date that touches the device has passed unswept |
| 21,345 | The review of a long sleep began after it | The stretch begins at the position before the sleep |
| 21,238, 21,626 | The least delay of a batch was taken for that of every position | Batches are played at their own times |
| 21,331 | The warm-up stopped at a night's sleep | For a backlog it goes back 32 h |
| 22,485, 11,116 | A recomputation's sweep counted undated edits that were yet to have their grace | A sweep has the last undated version that is in force |
| 21,341 | An edit's exit has another `last_inside_at` if the last position is in doubt | The later one stands |
| 100,080, 100,341 | A dated zone that was saved between two uploads made that pause count, and a review awaited a sweep beyond which it had already gone | Neither does |
| 102,339 | Unobserved time was counted by an engine that had not learnt the interval | Its warm-up reaches beyond sleeps |

The cost is more reviews of devices that dated zones touch, and longer reads for some. It has not been timed.

Afterwards, 3 of the new stories 40,000 to 40,999 fail one of the four laws. Of the wider stories 103,000 to 103,199, 8 fail one of eight. In some only the control run differs. Those have not been traced. These have been:

| Stories | Cause | State |
|---|---|---|
| 10,181, 10,422 | After a lone wrong time, or a stuck counter with no fix, a run gives a visit other unobserved time than the live engine did | Fixed. Once a counter has stuck, the engine goes by time and leaves a wrong time out, and a run now does too. Rows with no fix that came in turn are kept though their counter is stuck |
| 10,518, 20,210, 21,814 | Not traced, or the engine doubted the clock of a backlog that was hours late | They pass under rules 6, and are in every run. Which change cured each is not known |
| 102,258 | A late row with no fix started no review, so its gap stayed unobserved | Fixed, if its time is of the last day |
| 20,939, 103,092 | After an hour's silence a sweep applied dates by our clock, though the device's was two hours slow. A review went by the device's, and added visits | Fixed. The sweep goes by a live device's clock, and comes again when that has caught up |
| 102,181 | A steady delay of minutes shrinks after a sleep, which looks like a leap of the clock, to a review's engine too | The visits are fixed. A run distrusted the eight positions before a doubt, which were 7 hours here, and now stops six minutes before what the doubt touches. The step stays named, as for the twin: a clock that was 173 s slow and is set on by 106 s gives the same times and arrivals. Nobody else has yet looked for a way to tell the two apart |
| 661 | A recomputation leaves a stay that is still going on | Fixed. If imports make the difference and the device has sent nothing since, the job moves the stay as a review would, and asks for a review to follow it. The engine's own zones stay as they are |
| 12, 49, 63, 90, 106, 116 | An import with no `seq` spanned a reboot, and lost its one unobserved step | Fixed. The next live number says how many imported rows came after the restart. A counter that starts at 0, or a thinned export, can still put that step beside its place |
| 103,018, 103,066 | A run plays a recording at its own times, so its clock vouched for a position with no fix after a pause. The live engine had passed over that time, and counted one step more as unobserved | Fixed. A run's clock vouches for no such position of a recording |

Before the last two fixes, none of stories 40,000 to 40,299 failed one of four laws, and 3 of 103,000 to 103,099 did. Those three are fixed.
