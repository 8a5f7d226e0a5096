# A packed body with a line end after it gets 400
- **Found by:** a tester, a model, as a lead.
- **How it showed:** Release 0.2.0 took it. A tracker does not send a refused message again, so its positions were lost.
- **Cause:** The fix for [dropped members](inputs-gzip-tail-dropped.md) allowed only zeros after gzip, and nothing after deflate.
- **Fix:** Zeros, blanks and line ends may follow either (`Gzip.isPadding`). Anything else is still refused.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `CompressionTest.blanksAndZerosMayFollowTheStream`, which fails without the fix.
