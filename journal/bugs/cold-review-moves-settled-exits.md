# A review that lacked the past moved exits that an earlier one had settled

- **Found by:** `TogetherIT`, once its zones had no `exit_margin_m`, and the tester of the record of requests, a model.
- **How it showed:** With a retention of 200 s, 7 of 1,015 exits came one position too early. On a lone shard, 30 of 100 trucks had one.
- **Cause:** A review compares from six minutes before its late positions. Retention had left only a few positions to warm the filter up for that, and the control run does not guard a visit that has been corrected.
- **Fix:** A review that cannot get warm also runs without its own late positions. It compares only from where that differs, or from eight positions before them.
- **Wrong guesses:** The margin that the filter learns was blamed, as something that retention takes for good. A first fix worked on the control's groups of visits, but in a busy zone one group reaches to the present.
- **Cost:** One more run in such a review.
- **Test:** `ShortRetentionTest`, which fails without the fix.
