# Open: a visit amid rows that equal a later clock's has no alerts
- **Found by:** [an earlier hunt](two-faults-in-one-outage.md).
- **How it shows:** A tracker with no `seq` sets its clock back over an outage, and stands where it stood then. The backlog's rows before and after a visit equal live rows in every field. The visit gets no alerts, and its stretch is named.
- **Wrong guesses:** That no fix is possible. A second reader saw that the five rows inside the zone equal no other row, so the visit took place whichever of the rest are copies. Only its edges are in doubt.
- **To try:** Look up each row, so that equal rows do not take the others with them.
- **Test:** `WrongClockTest.alsoIfTheTruckIsBackAtTheVerySamePlace`.
