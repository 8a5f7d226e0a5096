# A reboot in an outage reversed the state if the old count reached the live numbers
- **Found by:** the tester of clients' records, and the tester of the rules, both models.
- **How it showed:** a tracker was heard up to 100, counted on to 200, rebooted, and came back at 150. One stay gave an enter, an earlier exit and another enter. The first fix covered a backlog that came in time. The same still happened if it came late, or if the first live `seq` was the very next of the old count.
- **Cause:** the old count closed the gap by number, and then went on past the live positions. A `seq` that was next was judged whatever its time.
- **Fix:** under rules V3, where there was time for a restart. A gap that closes waits on, and a backlog that counts on into the held numbers puts them in a new epoch. Once the live ones have been judged, a position that is timed within the outage is its late backlog, however high its `seq`. A silence with no number missing is remembered as such an outage too.
- **What no rule can do:** give the live positions their new epoch at once. One tracker sends 1 to 149, sleeps for 17 minutes, and sends 150 from a dock. Another sends the same 1 to 149, goes out of reach, reboots, and sends its new 150 from that dock. The first is owed an enter now, and the second a wait for its backlog. So both get the enter now, and the second's visit is amended.
- **Wrong guesses:** that only an outage can hide a restart. Going by time alone also took a replay from a fast clock for backlog, and live positions whose clock had been set back by the length of a sleep.
- **Cost:** a backlog that is followed by a long sleep waits a few seconds more. A sleep that is long for the device's count is remembered for a day, at about a kilobyte. Late alerts have no `seq` beyond the outage, so of several visits to one zone there only the first is recovered. One or two positions of the new count just before the outage are still dropped.
- **Test:** `RebootTest.liveNumbersThatTheOldCountReachesInTheBacklogAreOfTheNewOne`, `oneThatIsTheVeryNextOfTheOldCountIsNotReversedByItsBacklog` and `aLateBacklogWhoseOldCountPassesTheLiveOneChangesNoState`, which fail without the fixes.
