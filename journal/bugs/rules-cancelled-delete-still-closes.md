# A scheduled delete that was cancelled or put off still ends the visits of sleeping devices
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a false exit and enter on the cancelled date, and a second linger.
- **Cause:** only a dated revision was taken to override a pending one, and a cancellation has no date.
- **Fix:** under rules V3 `Edits.stepsAfter` leaves out a revision that was still pending when a later undated one was saved.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `SavedAgainTest.aDeleteThatWasCancelledOrPutOffClosesNothing` and `EditIndifferenceTest.norDoesAnEditThatIsCancelledBeforeItsDate`, which fail without the fix. The script then saw the right outcome.
