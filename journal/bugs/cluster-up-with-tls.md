# `cluster up` with a certificate wrote `http://` URLs, and `--wait` never ended
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** After `cluster up --wait -- --tls-cert ... --tls-key ...` the nodes were healthy, but the wait failed after three minutes, and so did every command that used `env`.
- **Cause:** A local node's URL was always `http://`.
- **Fix:** With `--tls-cert` among the nodes' options it is `https://`, and the wait trusts that certificate.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ArchiveIT.startsALocalClusterWithTls`. The tester's script, which does the same, fails without the fix.
