# A new tracker's average trailed it, so a stay was lost or billed to the next bay
- **Found by:** the tester of the clients, a model.
- **How it showed:** With 0.3 m of noise, in plain use. A truck that rolled 12 m into a depot and switched off after 90 s had no visit in 23 runs of 100 (release 0.2.0: none). One that backed into a bay and switched off after 30 s had none in 32 (12). One that changed bays at a position a minute was billed to the bay before its own in 49 (1).
- **Cause:** The slow move passed for standing, and the average followed on its leash of 8 m. No move ended an average until ten samples of noise were in, unless the place was repeated exactly, and the few samples so far were corners. Three changes of this round had each taken away an accident that saved 0.2.0.
- **Fix:** Until then, the steps themselves stand in for the noise (`Standstill.isTooStill`). A new average begins if the device is over 6 m from the old one and five of its steps, or if a step of over 30 m is ten times the last. Below 30 s a position, steps count for more, since drift has had less time.
- **Wrong guesses:** The first half alone left 10 changes of bay in 100 wrong: the first stop was still undecided, and moved along with the truck. The second half at first took steps from 15 m, and the next tester, a model, showed that one glitch of 15 to 27 m then split a stay (`YardTest.aSmallGlitchEarlyInANewTrackersStopEndsNoVisit`). Applying it for 32 samples split 4% of the stops of a receiver with 5 m of drift.
- **Cost:** A poor new receiver that happens to be still begins a new average. Of 1,500 or so simulated stays each at 3 to 20 m of drift, up to four more were wrong.
- **What is left:** A truck that sends only one position from where it stops gives no such step. At 30 s a position, that loses 12 to 29 in 100 of the depot's stays, as in 0.2.0. One position 12 m from the average looks like the noise of a poor receiver; letting silence decide by it was not tried.
- **Test:** `YardTest.aNewTruckThatRollsJustInsideAndSwitchesOffHasItsVisit`, `soHasOneThatBacksIntoABay` and `aNewTruckThatChangesBaysWithinAPositionOrTwoIsBilledToItsOwn`, which fail without the fix. The tester's three sweeps went from 310, 35 and 90 wrong to 105, 5 and 20, where 0.2.0 has 344, 3 and 34. `soHasOneThatSendsOnlyOnePositionFromThere` shows what is left, and is marked as a known bug.
- **Since:** [trailing-averages.md](../trailing-averages.md) has what release 0.4.0 did about the rest. No test of it is marked as a known bug any more.
