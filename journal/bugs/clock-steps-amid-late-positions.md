# A clock that steps amid late positions

This is open. The developer, a model, found it with `TwinsTest`: a live trip's clock steps once, by 4 minutes to 2 hours, and a few stretches come late.
Of 300 such trips, 12 ended unlike their twins with nothing named as unjudged. Seven still do. `TwinsTest.alsoIfItStepsAmidThem` has three of them, and is marked as a known bug.
The test now also compares the visits outside a named stretch, and counts 13 in all.

| Stories | Cause | State |
|---|---|---|
| 114 | A backlog was sorted by its counter, which had restarted in it | Fixed: it is then sorted by time |
| 270 | A review took the first position after a step back for a late one | Fixed: it waits for the next |
| 74, 83 | The step may lie in either of two long intervals of a gap | The guess is published, and the stretch is named |
| 1, 110, 127, 217 | One late position with no `seq` has a time that the clock passed twice | Open |
| 134, 272 | The live engine seems to take the backlog for a restart | Open |
| 167 | With no `seq`, a step within a gap looks like time that passed | Open |

Trying `ReviewAcrossFaults` for every device whose clock was doubted cured only one such trip.
