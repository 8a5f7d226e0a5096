# The next operator to sign in on a tab sees the last one's alert
- **Found by:** the tester of the console, a model.
- **How it showed:** Open an alert, sign out, and sign in with another key.
- **Cause:** The alert was kept in the browser's history.
- **Fix:** The history keeps only its id. The alert is kept with the key, and both go at a sign-out or a change of key.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.theNextKeyInATabSeesNoAlertOfTheLast`, which fails without the fix.
