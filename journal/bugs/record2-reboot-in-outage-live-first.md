# Open: a reboot in an outage reverses the state if the old count reaches the live numbers
- **Found by:** the tester of clients' records, a model.
- **How it showed:** a tracker was heard up to 100, counted on to 200, rebooted, and came back at 150. Its backlog came in time, and one stay gave an enter, an earlier exit and another enter.
- **Cause:** the old count closed the gap by number, so the live positions were judged as its own.
- **Fix:** in part. A gap that closes with time left for a restart waits on, and a backlog that counts on into the held numbers puts them in a new epoch. It stays open where the first live `seq` is exactly the next of the old count: that is what a tracker sends after a sleep, so it is judged at once. One or two positions of the new count just before the outage are also dropped.
- **Wrong guesses:** that only an outage can hide a restart. The numbers may be so close that the gap looks small.
- **Cost:** a backlog that is followed by a long sleep waits a few seconds more.
- **Test:** `RebootTest.liveNumbersThatTheOldCountReachesInTheBacklogAreOfTheNewOne`, which fails without the fix. `soIsOneThatIsTheVeryNextOfTheOldCount` is marked as a known bug.
