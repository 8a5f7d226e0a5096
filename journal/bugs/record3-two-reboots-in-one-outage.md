# Two reboots in one outage could lose visits, or reverse the state
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a tracker with no `epoch` restarted twice out of reach, and sent its backlog in time and in order. Two visits were never logged. With other numbers, the backlog was judged after the live positions.
- **Cause:** the middle count was put in the live count's epoch. Its rows closed the gap, and then passed for repeats of the live ones or for their sequel.
- **Fix:** with [runs and holes](../runs-and-holes.md), a position gets its epoch only as it is judged. Of 1,221 seeded trips with two reboots and a sound clock, 2 are wrong, against 512 in 0.3.0.
- **Wrong guesses:** the same row can be of the newest count, if its clock was set back. So it must not count on from that count's highest, or from stale rows.
- **Cost:** a count that is found late borrows numbers from the one before, so a second visit to one zone within it has no alerts.
- **Test:** `RebootTest.andIfItComesLate` fails on 0.3.0. See also `twoRebootsInOneOutageAreThreeCounts`.
- **Since then:** that cost could not be reproduced. In `ReviewsKeepRightVisitsTest.bothVisitsOfACountThatIsFoundLateAreAddedWithTheirAlerts` both visits have their alerts.
