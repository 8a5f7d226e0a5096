# The metrics named operators to anyone

- **Found by:** a model that read the known issues and the manual of 0.6.0.
- **How it showed:** `/metrics` needs no key and shares the trackers' port. It named each limit's fullest operator, and the operator of every sink.
- **Cause:** Both have the label `operator`.
- **Fix:** Unless the admin key asks, `NamelessMetrics` takes that label out of the whole text, so a later metric is covered too. Series that then agree keep their greatest value, and the alarms go off as before. A wrong key is answered as none, so that a rotation silences no alarm.
- **Wrong guesses:** None.
- **Cost:** An alarm names its operator only if Prometheus has the admin key.
- **Test:** `NamelessMetricsTest`, `ManySinksTest`.
