# A stall of ours changed what was judged of a tracker whose positions looked like copies
- **Found by:** `DeafnessTest`, written by a model, with two stalls of 5 s in each trip (8,000 seeds from 9,000,000).
- **How it showed:** two trackers had other positions judged than in a calm run (9005092, 9007269).
- **Cause:** in 9005092 a new position fitted a former count, and only coming at its turn had shown it to be new. In 9007269 three with no time came with the front's last, so `Hearing` did not note them.
- **Fix:** the first kind is looked up. `Hearing` keeps bunched positions that drive on, and judges them once five others have come one by one. The [account](../processions.md#bunched-positions-that-look-like-copies) has the numbers.
- **Wrong guesses:** we took the two seeds for one bug, and the two fixes for alternatives.
- **Cost:** a device whose positions get nowhere keeps up to about 64 of them, where it kept five. Ordinary positions cost no more.
- **Test:** `DeafnessTest.evenIfTheyLookLikeCopies`.
