# The rule for street corners made real buses and poor receivers flap
- **Found by:** a comparison of the figures with those of 0.2.0, by a model.
- **How it showed:** `WarsawStopsTest` left 14 flaps, where 0.2.0 leaves 9. A 10 m receiver at one position in 30 s flapped in 4.6% of stops on an edge, where it had in 3.1%.
- **Cause:** the [fix for a van in town](stop-and-go-in-town.md) took square turns of any size, from 10 s up, for corners. Switching off its parts one at a time showed that. Many such turns are noise.
- **Fix:** a corner now has sides of over 15 m, and a device that usually reports every 20 s or less often. Such a device's gentle turns teach from the first. A position that juts out gets that much on top of its noise margin, and not the wider of the two. Warsaw has 9 flaps again. The rule was chosen with that count in view, and the count moves by several with small changes.
- **Wrong guesses:** letting a corner teach a capped sample left 14 or 15 flaps. Excusing only corners soon after a fast step left 12, and the van's margin at 30 s went back to over 60 m at p90. The yard's false lingers at 60 s and 3 m were thought to have nearly doubled too, but over 10,000 errands they were 2.5% against 2.3%. [K7's fix](k7-noise-near-an-edge.md) takes them below both.
- **Cost:** a simulated van in town at 30 s has a margin of 20 m at p50 and 31 m at p90, where the first fix gave 16 and 23, and 0.2.0 gives 47 and 74. At 15 s it has 0.2.0's 20 and 29 again, in place of 15 and 18.
- **Test:** `WarsawStopsTest`, now with a limit of 9, and `JitterTest.aPoorReceiversTurnsAreNotTakenForStreetCorners` fail without the fix.
