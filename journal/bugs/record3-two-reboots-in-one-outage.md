# Open: two reboots in one outage can lose visits, or reverse the state
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a tracker with no `epoch` restarted twice out of reach, and sent its backlog in time and in order. Two visits were never logged. With other numbers, the backlog was judged after the live positions.
- **Cause:** the middle count was put in the live count's epoch. Its rows closed the gap, and then passed for repeats of the live ones or for their sequel.
- **Fix:** in part. Under rules V3 a backlog that counts on into the held numbers puts those in a new epoch, also where an earlier restart is still awaited. That mends a backlog that comes in time and oldest first, and whose middle count reaches the live numbers. Any other still has one epoch for two counts, as an epoch cannot be put between two that are in use. Senders that give `epoch` are not affected.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RebootTest.twoRebootsInOneOutageAreThreeCounts` fails without the fix. `alsoIfTheBacklogComesNewestFirst` is marked as a known bug.
