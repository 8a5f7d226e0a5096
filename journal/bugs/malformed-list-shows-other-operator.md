# The list of malformed messages shows another operator's positions

- **Found by:** the tester of erasure and guards, a model.
- **How it showed:** A file of several operators' rows was posted with the admin key and `?operator=acme`. A key of `acme` then listed its first 400 characters.
- **Cause:** An item was filed under the operator that the request acted for, whatever its key.
- **Fix:** `MessageFault.Subject.reader` decides who sees an item from the key that sent it. It is asked on reading, so the items that 0.4.0 stored are hidden too.
- **Wrong guesses:** The first fix and its test both took the admin key's id to be `admin`. It has a number after that, which only the script showed.
- **Cost:** None.
- **Test:** `MalformedListTest.whatTheAdminKeySentForAnOperatorIsNotListedForIt`, which failed without the fix.
