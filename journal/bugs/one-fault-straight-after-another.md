# Some trackers lost positions when one fault follows another
- **Found by:** the developer of the order stage, a model, with `DeafnessTest` on 3,000 seeds from 30,000,000, on both roads and with three kinds of repeats. Six seeds went wrong. The manual had said under one in 10,000.
- **How it showed:**

| Seeds | What happens |
|---|---|
| 30002870, 30000769 | A counter with no times sticks at 0, jumps to a million, and restarts from 1 within a minute. The 29 or 46 positions between get no alert |
| 30000233, 30002567, 30002765 | A count of two positions is followed by another from 0. The 0 of that one is missed, and is judged late if it is sent again |
| 30000336 | A retry with no times reaches back across a restart, and one position is judged twice |

- **Cause:** In the first kind the usual interval had been measured 10% short, so the jump seemed out of turn and waited as an outage. In the second, the 0 was put within the held run that had its number, though it was timed after that run.
- **Fix:** [One condition each](../naming-guesses.md#what-was-fixed-instead). The third kind went with the fix for copies that have no times.
- **Test:** `DeafnessTest.oneFaultStraightAfterAnotherLosesNoPosition`.
