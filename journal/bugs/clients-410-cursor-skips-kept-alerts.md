# The cursor in a 410 skips alerts that are still kept

- **Found by:** the tester of the clients, a model.
- **How it showed:** One alert expired, and the reader that went on from the 410's cursor missed most of 300 new ones.
- **Cause:** That cursor had moved past what other shards had given for the page, which the refusal threw away.
- **Fix:** The refusal offers the cursor that the page began at.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FeedExpiryTest.theCursorOfARefusalSkipsNothingThatIsKept`, which fails without the fix. The script then gave 300 of 300.
