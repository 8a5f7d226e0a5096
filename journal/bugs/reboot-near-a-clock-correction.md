# Open: a fast clock that is set back within a few positions of a restart loses or swaps some
- **Found by:** a tester, a model, as a lead. A developer, a model, repeated it on seeded trips.
- **How it showed:** of 1,500 trips whose clock was corrected within six positions of a reboot, 111 lost one to five positions and 18 had some judged out of order. All had a fast clock. Each device was then heard again.
- **Cause:** a restart is proved by three strays whose times rise, and a clock that goes back by five stale positions. Here the evidence is split, and the first part is dropped. If the clock goes back by under a minute, the strays disagree and the counter is taken to be no use.
- **Fix:** in part. Under rules V3, strays that the stale positions count on from are taken for a restart first. Of 2,000 other seeded trips, 131 lose a position, against 423 before. In those the clock goes back by only a few intervals, so it has caught up before five positions can show that it did. A tracker that sends in batches needs three arrivals to show it, and can lose a batch or two, as in 0.2.0. In 2 of 2,000 trips the restart and the step both lay in a backlog that came newest first and twice, and the device was not heard again for the rest of its trip, where 0.2.0 lost at most 12 positions. The copy of the restart's first position, which is still held, begins a replay that may go to any time.
- **Wrong guesses:** letting that replay go only forward. It mended both trips, but of 4,000, two others then lost positions and one had 12 judged twice, so it was taken out.
- **Cost:** None.
- **Test:** `RebootTest.soIsOneThatIsSetBackJustAfterARestart` fails without the fix. `alsoIfItIsSetBackByOnlyAFewIntervals` and `andIfBothLieInABacklogThatComesTwice` are marked as known bugs.
