# An exit at a reboot loses its visit
- **Found by:** the tester of the last fixes to the engine, a model. Release 0.4.0 has it too.
- **How it showed:** A live van rebooted as it left a zone. Its counter restarted and its clock went back by two hours, so the first or second position of the new count was the exit. Both alerts were logged and the visit was published, and then it was announced as removed. `settled` was true, and nothing was named as unjudged.
  With the reboot a second earlier or four seconds later, or with only the step of the clock, the visit stayed.
- **Cause:** Not traced. The finder's guess is that the review of the doubted clock finds the visit's shifted times beyond the fault, with no position inside the zone.
- **Fix:** None was tried. It was found too late for a change to be swept.
- **Test:** `ReviewsKeepRightVisitsTest.andSoDoesOneAtTheExit` is expected to fail. On its simulated shard the visit stays open, and a reboot just before the exit also adds a second visit, by the new clock.
