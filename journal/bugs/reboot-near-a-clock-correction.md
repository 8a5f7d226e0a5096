# Open: a fast clock that is set back within a few positions of a restart loses or swaps some
- **Found by:** a tester, a model, as a lead. A developer, a model, repeated it on seeded trips.
- **How it showed:** of 1,500 trips whose clock was corrected within six positions of a reboot, 111 lost one to five positions and 18 had some judged out of order. All had a fast clock. Each device was then heard again.
- **Cause:** a restart is proved by three strays whose times rise, and a clock that goes back by five stale positions. Here the evidence is split, and the first part is dropped. If the clock goes back by under a minute, the strays disagree and the counter is taken to be no use.
- **Fix:** none has been tried.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RebootTest.soIsOneThatIsSetBackJustAfterARestart`, marked as a known bug.
