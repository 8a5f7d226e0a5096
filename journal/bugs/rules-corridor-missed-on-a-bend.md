# A corridor on a gentle bend gave no alert if a position was lost there
- **Found by:** the tester of the rules, a model.
- **How it showed:** on a road with a radius of 3 km, about half of the trucks that lost one position at a corridor 6 km long gave no crossing. Release 0.2.0 missed none.
- **Cause:** the [rule against cutting corners](glitch-at-a-slow-rate.md) drew no crossing at all over a long step that turned.
- **Fix:** such a step has a detour to each side, as wide as its turn and at most a square corner. A zone is crossed if both detours cross it too.
- **Wrong guesses:** None.
- **Cost:** at one position in 30 s, one more wrong visit among 32,000, and a few more brief passes found.
- **Test:** `ManoeuvreTest.aCorridorAcrossABendIsCrossedAlthoughAPositionIsLost` fails without the fix, and `butNotOneInsideTheCornerAtWhichItWasLost` guards the rule.
