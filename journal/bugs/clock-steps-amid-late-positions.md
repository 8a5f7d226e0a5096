# A clock that steps amid late positions

This is fixed. The developer, a model, found it with `TwinsTest`: a live trip's clock steps once, by 4 minutes to 2 hours, and a few stretches come late.
Of 300 such trips, 13 ended unlike their twins with nothing named as unjudged. A review now [places such a backlog by our own clock](../backlogs-by-our-clock.md).

| Stories | Cause | State |
|---|---|---|
| 114 | A backlog was sorted by its counter, which had restarted in it | Fixed |
| 270 | A review took the first position after a step back for a late one | Fixed: it waits for the next |
| 1, 110, 127, 217 | One late position with no `seq` has a time that the clock passed twice | Fixed |
| 74, 83, 167 | The step lies within a gap | Fixed |
| 197 | It lies within one of a gap's two sleeps | The guess is published, and the stretch is named |
| 134, 441 | Six positions fill a small gap from before a step back, long after the engine has forgotten that gap. It holds them, and later judges them as a restart, with false exits. By then their review is over | Fixed in the look-up |

The checks that name the order stage's guesses named neither of the last two, since the positions came after 20 minutes of silence, in which a counter may skip.
The cause was not in that stage. The look-up said that they were new and no lost ones, because the saved track had the device elsewhere at their times. That was the clock's second pass, and the first had a gap just there.
`Comparison` now tells the passes apart by when they came, and a position that fits a gap in one of them is only absent. Its answers are logged, so this needs no new rule. Both stories end with their twins' visits, and nothing is named.
Two passes that come in one upload cannot be told apart in this way, and get the former answer.
