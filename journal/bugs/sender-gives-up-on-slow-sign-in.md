# One slow sign-in ended the Java sender
- **Found by:** the tester of the ways in, a model, by reading.
- **How it showed:** Only in a test.
- **Cause:** A node answers 408 if it has not accepted a key within 10 s, and the client took that for final.
- **Fix:** A 408 is tried again.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LaneTest.aSignInThatTookTooLongIsTriedAgain`.
