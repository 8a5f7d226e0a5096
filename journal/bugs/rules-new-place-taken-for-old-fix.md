# One good position in 5,000 is thrown away as an old fix
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** 6 of 20,000 visits with one position in the zone gave no alert.
- **Cause:** old places are known by hashes of 16 and 13 bits, and a match was final.
- **Fix:** under rules V3 a match is new if a long step ends on the track. Off the track it is held, and is new if the next position goes on from it.
- **Wrong guesses:** a place that shared its hash with the very last one still got no second look, and one visit in 20,000 was lost. A second look at every match let a tracker that repeats one old fix have 5 of 1,487 visits wrong, so a place that is known twice gets none.
- **Cost:** a true old fix is dropped one position later. A match that the device turns straight back from, or whose place it repeats exactly, is still dropped.
- **Test:** `OldFixTest`, which fails without the fix. The script then saw the right outcome.
