# A clock that steps amid late positions

One kind is still open. The developer, a model, found it with `TwinsTest`: a live trip's clock steps once, by 4 minutes to 2 hours, and a few stretches come late.
Of 300 such trips, 13 ended unlike their twins with nothing named as unjudged. A review now [places such a backlog by our own clock](../backlogs-by-our-clock.md).

| Stories | Cause | State |
|---|---|---|
| 114 | A backlog was sorted by its counter, which had restarted in it | Fixed |
| 270 | A review took the first position after a step back for a late one | Fixed: it waits for the next |
| 1, 110, 127, 217 | One late position with no `seq` has a time that the clock passed twice | Fixed |
| 74, 83, 167 | The step lies within a gap | Fixed |
| 197 | It lies within one of a gap's two sleeps | The guess is published, and the stretch is named |
| 134, 441 | Six positions fill a small gap from before a step back, long after the engine has forgotten that gap. It holds them, and later judges them as a restart, with false exits. By then their review is over | Open. The cure belongs in the order stage |

`TwinsTest.alsoIfTheEngineTakesThemForARestart` is marked as a known bug.
