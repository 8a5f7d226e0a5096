# Two visits of a troubled trip started 390 s late

- **Found by:** `TroubledTripsTest`, in 1 of 4,000 new trips: number 4,200,803.
- **How it showed:** its visits to `district` and `customer` started at 741 s and 761 s, and in time at 351 s and 371 s.
- **Cause:** its first 355 positions came shuffled, five a second. Three had the same lag by chance, so the engine took the clock for live, and a sleep of 390 s for that clock being set on.
  It had waited for every position, so none was late, and only late positions called for a review.
- **Fix:** where the engine's answer may hang on how a backlog came, it asks for a review. No alert changes.

To see the kind more often, 4,000 trips were sent with half or more of their positions shuffled from the start.

| Try | Trips wrong | Reviews |
|---|---|---|
| Before | 9 | 18,004 |
| A clock is not set on by a position that came before the old clock was last seen live. Dropped: it cures half, by chance again | 7 | 18,022 |
| A step that leaves `doubtful_s` asks for a review | 5 | 18,041 |
| So do the three below | 0 | 18,224 |

The other five had three causes.

- Three trips left a zone just as its silent linger fell due. In time our clock fires the linger. In a backlog nothing does, and the exit is then dated one position earlier.
- In one, two counts were put in the wrong order, and so the engine doubted sound times. A doubt now asks for a review if the position came out of turn.
- In one, a dated edit fell between the backlog's last position and the first live one. Only a silence that ended within a backlog was reported.

Asking for a review at every doubt was not built. A stuck clock would cost one a minute, and a recording with a wrong clock would make `send --wait` fail though nothing was late.

- **Wrong guesses:** that the three lingers were only a tie between a timer and a position in the test. At 14 s between positions there is no tie, and the visits still differed.
- **Cost:** about 1% more reviews in those trips. Of 3,000 trips with a wrong clock and nothing late, none changed.
- **Test:** the three tests of `TroubledTripsTest` from `alsoIfAShuffledBacklogSeemsLiveAndItsSleepANewClock` on.
