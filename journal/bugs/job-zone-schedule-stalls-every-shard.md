# A job zone with a long schedule stops every shard

- **Found by:** the tester of the core, a model.
- **How it showed:** One zone for 100 trucks with 3,650 dated states kept another operator's positions from being saved for over 75 s.
- **Cause:** For each new revision, `JobSweep` walked all earlier pending ones and looked up their devices. Each device also got every later date of the zone. `JobList.successor` had the same square for a truck that stood in such a zone.
- **Fix:** `JobEdits` jumps over what it has walked, and gives a date only to the devices of the revision that begins and of the one that it ends. Entries of version 4 get the dates that they always got, from a set that is carried along the schedule, so an old log is judged quickly too.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JobLoadTest.aLongScheduleIsNotedAtOnce` and `aRotaGivesEachTruckOnlyTheDatesOfItsOwnTurn`. In the script the longest wait was then 1.1 s.
