# At one position in 30 s, a glitch early in a stop splits it
- **Found by:** `bench day --engine --interval 30s`, run by a model.
- **How it showed:** about 26 visits in 10,000 were wrong. Three quarters were splits, and most of the rest phantoms.
- **Cause:** beyond 20 s a jump was held only on a steady track, so a glitch among a stop's first five positions, or on a bend, was believed. The stories that weigh a glitch skipped its positions and priced one long step, and had no way for a vehicle simply to stop.
- **Fix:** under rules V3 a real receiver's surprise is held at rates up to one in 40 s, and from a standstill up to one a minute. A story takes one offset out of a run of positions, and `Driving` prices every step. Its constants were fitted to simulated fleets at 1 to 60 s and to Warsaw's buses, both with glitches added. No crossing is drawn over a lost position at a turn. Two noisy speeds of 0.5 m/s no longer end a long average. On an unused seed, 24.9 wrong per 10,000 fall to 1.9. At 60 s, 17.9 fall to 7.5, which stays open.
- **Wrong guesses:** [yards.md](../yards.md) blamed glitches in turns. Holding jumps on the move at 60 s too left 4.7 wrong, but lost 1% of brief passes.
- **Cost:** delay. At 30 s, 70% of alerts wait for a later position, where 17% did. From the true crossing, an enter takes 37 s at p50 in place of 9, and an exit 53 s in place of 28. Brief passes found fall from 99.48% to 99.40%. A made-up trip of over five positions is held like a real one if it has six decimals or more, and bends as noise does.
- **Test:** `ManoeuvreTest.aGlitchEarlyInAStopSplitsNothingAtASlowRate` fails without the fix. `aLongTripThatIsTypedAtThatRateAlertsAtOnce` guards typed trips. `aGlitchOnTheMoveIsNoVisitAtOnePositionAMinute` is marked as a known bug.
- **Since:** [trailing-averages.md](../trailing-averages.md) has what release 0.4.0 did about the rest. No test of it is marked as a known bug any more.
