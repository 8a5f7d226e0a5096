# A wild time in a young count

Subject: Order and clocks. Status: current.

## The problem

Five journeys were wrong on both routes, and had not been traced. They had three causes.

- In 13002294, 15000467 and 15013757, a restart and a clock that was 2 minutes slow hid an outage. It was forgotten before its backlog came. [Asking our own clock](first-runs-hidden-outages-and-corners.md) mends all three.
- In 15014721, the 15th position of a new count was timed 2 minutes early. The count before had its number at about that time, so it was dropped as a copy.
- In 13007741, the numbers 10, 1, 2 and 3 came live, and the 2 was timed 15 s early. By their times they read 2, 10, 1, 3, so the counter was given up, and the wild time then gave the order.

## The tries

These are wrong journeys among the hard seeds of [the search](the-likeliest-way.md). Each row is one change by itself.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 2 | 7 | |
| Look up a seeming copy that has a live front's next number and comes at its beat | 1 | 6 | Yes |
| Take it as new with no look-up, if it is also a step from the front's place | 1 | 7 | No. It broke 7009951 |
| Held runs are not plain if one was found to follow any later one | 2 | 7 | No |
| Bridge a time that is only a little out, if the search found its place | 2 | 7 | No |
| A position that came and is numbered just after a run that is timed later does not count against the counter | 1 | 6 | Yes |
| The same, whenever it came | 1 | 6 | No. It is wider and gains nothing |
| Both that were kept | 0 | 5 | |

With both, 500 simulations and 1,000 erratic trackers from seed 1000 pass, and the trackers give the same alerts while we lag. Neither rule is reached by a position that simply follows its device's last.

## Wrong guesses

The search had the right order for 13007741, and lost it when the next position came. We blamed the test for plain runs, and then the bridging of wild times.
The trace names runs by their places, and so did not show that their numbers had been replaced by their times.
