# A review that corrected thousands of visits could not be logged
- **Found by:** a developer, a model, by reading. Another measured it with a backlog through 20,000 zones.
- **How it showed:** The test's verdicts had 449,504 bytes, more than the 256 KiB that an owner takes in one command. The owner throws at that, so the other verdicts of that slice would be lost too, and the next review would find the same.
- **Cause:** A verdict had to fit in one command, and nothing bounds what one device's review finds to that.
- **First fix, since removed:** A review stopped at half a command of corrections, and the next found the rest. That left two bugs.
  A verdict holds the whole dossier, at 22 bytes for each changed open stay, so one with 13,000 was never logged.
  And each further review took the filled gap off the long stays that the last had corrected already. Of 4,000 like stays with 1,010 s unobserved, some ended with 800 s, 590 s or none.
- **Not built:** Logging only the changes to a dossier's stays. It would have cured the first bug, and spread the second to open stays.
- **Fix:** A verdict is whole, however large. `Pieces` cuts a command that is too large, the shard keeps the pieces among its notes, and the entry with the last one carries out all of it.
- **Wrong guesses:** That a review can be repeated on a record which it has half corrected. It works out what lies before its window by subtraction, so it cannot.
- **Cost:** One entry can add 50,000 corrections, as one position can raise that many alerts. A backlog through 20,000 zones is judged once for its corrections, and not once for each 127 KiB of them.
- **Test:** `PiecesTest`, and `AwkwardCorrectionTest.eachOfVeryManyLongStaysLosesAFilledGapOnce`, which fails with the first fix.
