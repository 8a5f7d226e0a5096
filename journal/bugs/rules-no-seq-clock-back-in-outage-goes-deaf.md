# With no `seq`, a clock that goes back during an outage leaves its device deaf
- **Found by:** the tester of the alert rules, a model. It came with the partial fix for [a replay from midway](k20-replay-from-midway.md).
- **How it showed:** a moving phone lost coverage for 40 s, and its clock went back 10 minutes meanwhile. It gave no alert until the clock had caught up.
- **Cause:** a replay was known by any five positions that lay further from the last place than the device could have gone since we heard it. A backlog covers that distance at once. Every live position then seemed to follow the replay.
- **Fix:** the stale positions must be out of reach from the first, and not go on from earlier stale ones, as they do after a backlog that came newest first.
- **Wrong guesses:** None.
- **Cost:** None known. None of 300 seeded trips goes deaf, against 90.
- **Test:** `WrongClockTest.butABacklogInWhichTheClockWentBackIsNoReplay`, which fails without the fix.
