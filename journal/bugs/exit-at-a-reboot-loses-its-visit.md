# An exit at a reboot loses its visit
- **Found by:** the tester of the last fixes to the engine, a model. Release 0.4.0 has it too.
- **How it showed:** A live van rebooted as it left a zone. Its counter restarted and its clock went back by two hours, so the first or second position of the new count was the exit. Both alerts were logged and the visit was published, and then it was announced as removed. `settled` was true, and nothing was named as unjudged.
  With the reboot a second earlier or four seconds later, or with only the step of the clock, the visit stayed.
- **Cause:** `ClockFaults` saw a clock's pace only in positions over 2 s apart. So for a faster tracker the review found no fault, and overruled a right engine.
- **Fix:** The pace is measured over a span of 4 s, however many positions that takes.
- **Wrong guesses:** The first version found faults in sound tracks: a position that is a second late keeps pace with the live ones, and so can a burst of three with the next backlog. The lead must now drop by over 4 s, and a burst does not count. `ReviewsWithoutThePastTest` caught the first, and a wider sweep of its trucks the second.
- **Test:** `ReviewsKeepRightVisitsTest.aRebootThatSetsTheClockBackAtAnExitKeepsTheVisit`.
