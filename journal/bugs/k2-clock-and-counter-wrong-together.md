# A device whose clock and counter go wrong together goes deaf, or has positions swapped or judged twice
- **Found by:** `DeafnessTest`, on ten seeds that were then left out of it.
- **How it showed:** more than four positions in a row were lost, or a replay was judged again.
- **Cause:** each seed needed two faults at once. Evidence of a relapse was split between strays, ties and stale positions, so none reached five. A clock that lagged by under a minute made new positions fit the past. A random counter that rose twice was followed. An outage that only a leap had made swallowed a new clock's positions as backlog. The last interval was rounded up where it had to be sure.
- **Fix:** under rules V3, all evidence counts together, a clock that stands or lags has its positions hashed, strays agree only if their own step is no leap, and only an outage that our clock saw pass is proof of backlog. `Strays` now holds what `Counters` knew of them.
- **Wrong guesses:** taking every outage that our clock did not see for a chance fit delays a true backlog when an older one came after the outage began. A backlog that keeps the device's rhythm is therefore exempt (K5).
- **Cost:** a device whose clock stands or lags keeps up to 1 kB of hashes. One more byte in the snapshot of such a device.
- **Test:** `DeafnessTest`, which runs the ten seeds and 23 more, and `ResetTest.aSecondCopyAtAnotherPlaceDoesNotSpoilARestart`.
