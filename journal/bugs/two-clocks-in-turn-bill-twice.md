# Two clocks in turn bill each visit twice

- **Found by:** the tester of field conditions, a model.
- **How it showed:** A phone with no `seq` had every second position timed an hour early. The alerts were right, but a review took those positions for a backlog from the night and added each visit again.
- **Cause:** A wrong time was left out only if the track had no room for it, and a clock was looked for only in three positions in a row.
- **Fix:** `SecondClock` leaves out a series of three or more that keep one distance in time from their neighbours and lie on the way between them. They must also show movement, or come at moments of their own, since a parked device's backlog is on the way too.
- **Cost:** Until the third has come, a review can take the first two for late positions. The next one undoes that.
- **Test:** `TwoClocksTest`. Four of its five mixes of clocks fail without the fix.
