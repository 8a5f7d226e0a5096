# One wrong clock and a short pause let retention erase new history

- **Found by:** the tester of the core, a model.
- **How it showed:** An owner whose clock was 60 days ahead was paused for 0.6 s. All history of its shards expired, and their `received_at` stayed in the future.
- **Cause:** After the pause no follower counted as heard, and `MajorityClock` took the median of the owner's own vote as agreed.
- **Fix:** Fewer clocks than a majority decide nothing: the last agreed time runs on by the monotonic clock. A new owner logs nothing, and a node times no edit, until a majority has voted once.
- **Wrong guesses:** None.
- **Cost:** None known. Without a majority nothing could be committed.
- **Test:** `MajorityClockTest.aClockWhoseFellowsAreSilentDecidesNothing`, which fails without the fix. The script then gave all history kept.
