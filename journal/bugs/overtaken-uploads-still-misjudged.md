# A few sets of uploads that overtake each other were misjudged

- **Found by:** a developer, a model, with the generator `Logbook`, which was written for [a trip that counted as late](late-heartbeat-swallows-next-trip.md).
- **How it shows:** A van with a sound clock uploads trips, and some come after later ones. In 18 of 8,000 fresh seeds, a trip that was the newest has no timely alert, or an old trip begins an epoch. Before that fix it was 326, and these 18 were among them.
- **Causes, from a dozen traced seeds:** A late trip that begins at the last place is taken for a clock that was set back. Lone positions that each have `seq` 1 pass for a stuck counter. A late part of a count lies within a judged run that seemed whole.
- **Fix:** A sound clock now orders uploads, and [four more changes](../naming-guesses.md#what-was-fixed-instead) took the last of the 8,000.
- **Test:** `NextTripTest` and `NamingTest`.

| Try | Wrong of seeds 0 to 7,999 | Of seeds 100,000 to 107,999 | Wrong of 18,000 journeys | Kept |
|---|---|---|---|---|
| None | 293 | 326 | 18 | |
| No search if the times put the legs end to end | 22 | | 24 | No |
| The same, only with a rest and with steps on the beat | 22, of which one was new | | | Yes |
| And a cost for putting the next trip into a hole | 20, of which none was new | 18 | 18 | Yes |
| That cost four times over, even against the search | | 16 | | No. It gains too little to be worth the risk |

With those that were kept, the wrong workdays went from 151 to 149 of 20,000, and none was new.
