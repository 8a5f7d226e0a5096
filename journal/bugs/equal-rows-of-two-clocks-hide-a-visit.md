# A visit amid rows that equal a later clock's had no alerts

- **Found by:** [an earlier hunt](two-faults-in-one-outage.md).
- **How it showed:** A tracker with no `seq` set its clock back over an outage, and stood where it stood then. The backlog's rows before and after a visit equalled live rows in every field, and the visit got no alerts.
- **Cause:** Their hashes made those five rows copies, which left two gaps in the backlog. The rows after the second gap then went on from the present, and were judged as live. Sent newest first, the backlog lost its visit even a metre away, since one row had the time of the present and passed for a differing copy.
- **Fix:** `EqualRows` keeps a row with the run that came just before it in the same request, if it is that run's next, and both a hole and a judged run have its time.
- **The review had the same fault:** With the engine mended, it still left those rows out, and moved the right exit one position on. `Repeats` has the same rule for saved rows.
- **Wrong guesses:** That no fix is possible. Then, that a look-up of each row would do. The saved track has the live twin of an equal row, so it can only say "copy" again. What tells them apart is the company that the row came in.
- **What cannot be decided:** Equal rows at a backlog's very start. A retry that is followed by a backlog without those rows is the same request, and then nothing says when the visit began. It is named, and has no alerts.
- **Test:** `WrongClockTest.andThatOutageKeepsItsOwn` and `aBacklogThatBeginsWithEqualRowsIsNamed`, and `EqualRowsTest` for the visit.
