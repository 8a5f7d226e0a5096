# The admin key's malformed messages are listed for `default`

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Messages sent to `/v1/traccar` and `/v1/osmand` with the admin key were shown to a key of the operator `default`.
- **Cause:** The admin key acts for `default` when it names nobody, and the item was filed under that name.
- **Fix:** `MessageFault.Subject.reader` decides who sees an item from the key that sent it. It is asked on reading, so the items that 0.4.0 stored are hidden too.
- **Wrong guesses:** The first fix and its test both took the admin key's id to be `admin`. It has a number after that, which only the script showed.
- **Cost:** None.
- **Test:** `MalformedListTest.whatTheAdminKeySentForAnOperatorIsNotListedForIt`, which failed without the fix.
