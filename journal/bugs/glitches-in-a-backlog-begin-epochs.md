# Glitches in a shuffled backlog began epochs

- **Found by:** the audit, on seed 7.
- **How it showed:** A sound device with no `seq` sent a shuffled backlog with two GPS jumps. A pause of a second amid it, or a differing copy, began false epochs.
- **Cause:** At the pause the search ran on half a backlog, where a jump beside a gap looks like a step of the clock. A live position before a glitch also seemed to have cut in from another clock.
- **Fix:** The stated order stands for as long as the gap is being filled. Two positions that came in a row have not cut in.
- **Wrong guesses:** Keeping the copy out of the search cured only the copy, and broke five other tests.
- **Cost:** None known.
- **Test:** `DifferingCopyTest.norDoesOneWithNoSeqThatFitsABacklogBetterThanItsGlitchesDo`, which fails without the fix.
