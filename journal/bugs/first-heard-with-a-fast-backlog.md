# Open: a fast clock's backlog from before a device was first heard is taken for a restart
- **Found by:** a tester, a model, as a lead. A developer, a model, repeated it on seeded trips.
- **How it showed:** a tracker set its clock right as it first connected, sent a live position, and then its backlog. That was judged as present, in a new epoch. The live positions after it could then count as late until they passed its times.
- **Cause:** lower numbers with newer times are a restart, and `Holes` knew no exception for the wait before a first position. Afterwards the live positions seemed to fit the past, although they were timed in a leap that our clock had not seen pass.
- **Fix:** in part, under rules V3. Within that wait, a position is backlog if it is timed in our future while the device shows our time, or before other backlog. One that comes later, after five positions or more, is no restart if it is timed over a minute in our future, and its rows took longer than the time since the device's last: no new count can have been taken so fast. Like any backlog from before a device was first heard, it then [gives no visits](first-heard-has-no-late-visits.md). Any other is still taken for a restart, since a clock that is a few seconds fast sends the same rows when it uploads a backlog that ends in a reboot. The device is then heard again from its next live position, once five have come.
- **Wrong guesses:** at first the one held position was dropped as a wild `seq`. Doubting every position in an outage that our clock had not seen pass took two true backlogs in 500 simulations for new clocks, so it must also show our time.
- **Cost:** None known.
- **Test:** `WrongClockTest.aFastClocksBacklogFromBeforeTheFirstPositionIsNoRestart`, `ifItComesLateTheDeviceIsStillHeard` and `andItsStateStands` fail without the fixes. `alsoIfItsTimesAreNearOurs` is marked as a known bug.
