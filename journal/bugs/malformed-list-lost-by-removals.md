# Replacing nodes empties the list of malformed messages

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** After three orderly removals the list was gone.
- **Cause:** An item was copied only when it was new.
- **Fix:** Whenever the members change, each node gives its whole list to its two keepers.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `MalformedCopiesTest`, which fails without the fix. The script is right.
