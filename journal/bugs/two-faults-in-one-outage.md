# A clock that steps in an outage can lose or swap positions, if the counter is no help
- **Found by:** `JourneyTest`, written by a model.
- **How it showed:** of 20,000 seeded trips, 436 had a position with no alert, or judged out of order or twice. Nearly all had a wrong clock and a counter that restarts, skips, sticks or is absent.
- **Cause:** two clocks' times overlap, and only arrivals and places say which run comes first. A run is judged on part of the evidence, and cannot be taken back.
- **Fix:** in part, by [one model](../runs-and-holes.md), by [places and strides](../what-places-say-of-order.md), by [deciding later](../deciding-at-a-batchs-end.md), by look-ups and by [a search](../the-likeliest-way.md). Of 20,000, those left 7, or 12 on the streets. Each fix that we then knew of has been tried:
  - Closed: a retry of a batch passed for new positions (13004850, 15017541, 15009957, 15013423, 15005459). It had [four causes](../three-kinds-settled-by-look-ups.md).
  - Closed: live positions were put before the device's first (13001762). They now [have to fit that one](../first-runs-hidden-outages-and-corners.md).
  - Closed: one or two live positions with judged times were dropped when an outage followed (13003787, 15013380 and 15018976 on the streets). They are now looked up when it ends.
  - Closed: an outage was not remembered, or its first positions were judged amid their batch (13001360, 13008080, 15000467, 15013757). Our clock and the time for a restart show both, with nothing more in the row.
  - Closed: with no `seq`, the positions after a wild time were lost (13015814, 15018165). A look-up of a part of them took them all for a replay.
  - Open, with no fix left that we know of: two clocks are crossed at a corner (1003728 on the streets). Weighing changes of speed made it worse. The streets' grid took the hardest 1,978 from 11 wrong to 5.
  - Closed: one wild time soon after a restart passed for a copy, or had the counter given up (15014721, 13007741). [Its number and its arrival](../a-wild-time-in-a-young-count.md) now speak for it.
- **What is left:** of 20,000 fresh trips from seed 17000001, 1 is wrong on the straight road and 3 on the streets. Release 0.3.0 got 3,722 of 20,000 wrong. Each has a wild time in a shuffled backlog. None is shown to be undecidable, and their traces suggested no rule at a first reading:
  - 17004315 loses two late positions. The wild time comes at the very position of a reboot.
  - 17017353 loses the wild one. The search had it in its place, and a later search cut it loose.
  - 17011947 judges a late backlog as the present. A reboot and a time two minutes early hid the whole outage, so no hole was kept.
- **Wrong guesses:** that most could not be decided. See also the two accounts.
- **Cost:** A moving vehicle's short backlog with no `seq` waits 0.5 s more. A device whose counter skips keeps its ledger.
- **Since then:** those three are [fixed](../naming-guesses.md#what-was-fixed-instead). What is still misjudged is named. So is a backlog whose rows equal those of a later clock in every field, which nothing tells from copies.
- **Test:** `JourneyTest`, `NamingTest` and `WrongClockTest.atTheVerySamePlaceItsRowsCannotBeToldFromCopiesAndAreNamed`.
