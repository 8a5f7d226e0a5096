# Open: a stall of ours just as a tracker's fault begins can change what is judged
- **Found by:** `DeafnessTest`, written by a model, with two stalls of 5 s in each trip (8,000 seeds from 9,000,000).
- **How it showed:** two trackers had other positions judged than in a calm run (9005092, 9007269).
- **Cause:** not traced. In both, a new clock or count begins among old ones. We think that the stall takes away the beat by which `Hearing` knows them to be new.
- **Fix:** the rest of this bug, in which trackers lost or swapped positions with no stall, is [mended](../processions.md) for every seed that we know of. Left to try: have `Hearing` count the positions that a stall has bunched, or look them up.
- **Wrong guesses:** see the account.
- **Cost:** None.
- **Test:** `DeafnessTest.evenIfTheyLookLikeCopies` is marked as a known bug.
