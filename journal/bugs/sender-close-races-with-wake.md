# Closing the Java sender could leave its futures open for ever
- **Found by:** the tester of the ways in, a model, by reading.
- **How it showed:** Only in a test that holds a thread up.
- **Cause:** `close` left the last turn to a thread that was about to wake the pump, and shut the pump down first.
- **Fix:** `close` schedules that turn itself.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LaneTest.closingFailsWhatIsUnsavedWhileAnotherThreadWakesThePump`.
