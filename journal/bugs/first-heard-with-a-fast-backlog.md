# Open: a fast clock's backlog from before a device was first heard is taken for a restart
- **Found by:** a tester, a model, as a lead. A developer, a model, repeated it on seeded trips.
- **How it showed:** a tracker set its clock right as it first connected, sent a live position, and then its backlog. That was judged as present, in a new epoch. The live positions after it could then count as late until they passed its times.
- **Cause:** lower numbers with newer times are a restart, and `Holes` knew no exception for the wait before a first position. Afterwards the live positions seemed to fit the past, although they were timed in a leap that our clock had not seen pass.
- **Fix:** in part, under rules V3. Within that wait, a position is backlog if it is timed in our future while the device shows our time, or before other backlog. A backlog that comes later is still taken for a restart, since [nothing remembers](first-heard-has-no-late-visits.md) where the device was first heard, and a reboot that sets a clock ahead looks the same. The device is then heard again from its next live position, once five have come.
- **Wrong guesses:** at first the one held position was dropped as a wild `seq`. Doubting every position in an outage that our clock had not seen pass took two true backlogs in 500 simulations for new clocks, so it must also show our time.
- **Cost:** None known.
- **Test:** `WrongClockTest.aFastClocksBacklogFromBeforeTheFirstPositionIsNoRestart` and `ifItComesLateTheDeviceIsStillHeard` fail without the fix. `andItsStateStands` is marked as a known bug.
