# What follows a whole gzip member is dropped
- **Found by:** the tester of the ways in, a model.
- **How it showed:** One wrong bit in the second member's header lost 500 of 1,000 rows, with 200 or exit 0.
- **Cause:** The JDK's stream takes unreadable bytes after a member for the end.
- **Fix:** `Gzip` unpacks with Commons Compress, which refuses them. It serves files, request bodies and `check`. A deflated body must end with its stream.
- **Wrong guesses:** None.
- **Cost:** One more library. Zeros that pad a gzip file are refused too.
- **Test:** `JoinedInputTest.whatFollowsAGzipMemberMustBeAnother`, which fails without the fix.
