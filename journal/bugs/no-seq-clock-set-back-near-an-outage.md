# Open: with no `seq`, a clock that is set back near an outage loses visits
- **Found by:** a tester, a model, as a lead. A developer, a model, showed it on 2,000 seeded trips whose clock went back within six positions of an outage: 18 were worse than by the rules of 0.2.0.
- **How it showed:** a phone's clock went back 2 minutes, and it then lost coverage. Most of its late backlog gave no visit. In other trips the clock went back just after the outage, and the live positions were not judged until it had caught up.
- **Cause:** a position at a time that the old clock had shown, or within a minute before its first, was taken for that clock's unless a gap was still open for it. And one timed early in a remembered outage was sure backlog, wherever it lay.
- **Fix:** in part. Under rules V3, a position that fills an outage of the new clock is that outage's backlog, unless a replay has run into it from outside. And one that lies by the device's last place, well away from where the outage began, may be live. 906 of the 2,000 still lose or swap positions, against 956, and 955 in 0.2.0. In most the clock goes back within the backlog or just before it, and its rows then have neither numbers nor a pace to show that they are new. 19 are worse than in 0.2.0, nearly all by a late backlog that both clocks could have timed.
- **Wrong guesses:** None.
- **Cost:** once a clock has gone back into an outage, that outage's own late backlog gives no visits.
- **Test:** `WrongClockTest.anOutageAfterTheClockWentBackHasItsLateVisits` and `aClockThatGoesBackIntoAnOutageIsNoBacklogOfIt`, which fail without the fix. `andThatOutageKeepsItsOwn` is marked as a known bug.
