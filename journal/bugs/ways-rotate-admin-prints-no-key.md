# `keys rotate-admin` printed no key while a shard had no quorum
- **Found by:** the tester of the ways in, a model.
- **How it showed:** The command exited 1 with no output, and the old key got 401. No release did this.
- **Cause:** [An unconfirmed revocation](revoked-key-edits-in-a-partition.md) was a 409, with the next key in its problem document. The command asks for refusals as plain text, which has the detail alone.
- **Fix:** The answer is a 202 with the key and `unconfirmed`. The command prints the key, and that as a warning.
- **Wrong guesses:** That a client would read a refusal's members.
- **Cost:** A script that ignores the warning does not learn that a cut-off group may still take the old key.
- **Test:** `KeysTest.noRevocationIsConfirmedWhileAGroupCouldGoOnWithoutIt`, which fails without the fix.
