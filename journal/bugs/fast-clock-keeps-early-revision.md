# Open: a clock that ran ahead keeps a revision that it met early
- **Found by:** the developer who fixed wild dates, a model.
- **How it showed:** a tracker ran 8 h ahead for five positions. A zone that was to be deleted in 4 h gave it no alerts from then on.
- **Cause:** no pair may go back in revision, and nothing recorded which pairs had had an alert, so the view never went back past any date.
- **Fix:** in part. Under rules V3 a device notes the latest date under which it had an alert early. When its clock goes back, so does its view, as far as that date, and it is located afresh. A device with such an alert still keeps every revision up to that date, as its view has one time for all zones.
- **Wrong guesses:** bringing revisions into force by our clock. A trip that is made up from the present on has the same rows, and must meet them by its own times.
- **Cost:** all of an operator's dates are kept in memory once one of its clocks has gone back. The relocated device starts a new track.
- **Test:** `WrongClockTest.aRevisionThatAFastClockMetEarlyIsGivenUpWithIt`, which fails without the fix. `anEarlyAlertInOneZoneBringsNoRevisionOfAnotherIntoForce` is marked as a known bug.
