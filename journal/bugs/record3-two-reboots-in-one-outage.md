# Open: two reboots in one outage can lose visits, or reverse the state
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a tracker with no `epoch` restarted twice out of reach, and sent its backlog in time and in order. Two visits were never logged. With other numbers, the backlog was judged after the live positions.
- **Cause:** the middle count was put in the live count's epoch. Its rows closed the gap, and then passed for repeats of the live ones or for their sequel.
- **Fix:** in part. Under rules V3 a backlog that counts on into the held numbers puts those in a new epoch, also where an earlier restart is still awaited. That mends a backlog that comes in time and oldest first, and whose middle count reaches the live numbers. A backlog that comes in time and newest first is mended too: while the newest count is still held, a row that is timed before it, with a number that neither it nor the old count can have had then, takes its epoch and moves it on to the next. Of 391 seeded trips of that kind, 57 lose or swap a position, against 301. Any other still has one epoch for two counts, as an epoch cannot be put between two that have been judged. Senders that give `epoch` are not affected.
- **Wrong guesses:** the same row can be of the newest count, if its clock was set back. So it must not count on from that count's highest, or from stale rows.
- **Cost:** None known.
- **Test:** `RebootTest.twoRebootsInOneOutageAreThreeCounts` and `alsoIfTheBacklogComesNewestFirst` fail without the fixes. `andIfItComesLate` is marked as a known bug.
