# A gzip file that is padded with zeros is refused
- **Found by:** a tester of the fixes to files and zones, a model.
- **How it showed:** Release 0.2.0 read it, and this one said "Unexpected data after a valid .gz stream".
- **Cause:** The fix for joined files took all that follows a member for another member.
- **Fix:** `Gzip` passes over zeros after each member. Anything else must still be a member.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `JoinedInputTest.zerosMayPadAGzipMember`, which fails without the fix.
