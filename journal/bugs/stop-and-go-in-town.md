# A van that stops and goes in town learns a margin of 80 m
- **Found by:** a small input, written by a model.
- **How it showed:** exits came late, and after the next enter.
- **Cause:** two slow steps round a street corner were a sample of noise.
- **Fix:** under rules V3, a square turn that is well beyond the noise so far and leads away from where the device has been teaches nothing, if positions are 10 to 90 s apart. A slow step that keeps its heading gets no allowance for unknown noise.
- **Wrong guesses:** the rule for corners alone made poor, sparse receivers flap more: 14 of 400 stops on an edge at 30 s, from 6. So the drift now follows the first 32 samples at once, and samples that taught nothing weigh less.
- **Cost:** on unused seeds, of 400 stops on an edge, 9 flap at 30 s where 6 did, 41 at 60 s where 51 did, and 81 hourly where 98 did. Warsaw's stops give 149,272 visits where they gave 148,719, with 15 flaps where there were 11. 389 of their exits have a margin over 50 m, where 448 did.
- **Since:** the rule was [narrowed](corner-rule-hides-noise.md), which took those flaps away.
- **Test:** the case of this name in `CasesTest`, which fails without the fix.
