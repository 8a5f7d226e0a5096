# An empty operator or period widened the answer

**Found by** a model that tested the clients. With the admin key, `--operator ""` printed every customer's data, and `exited_from=` billed all time. An unset variable gives both.

**Cause.** `Call.param` takes an empty value for an absent one, as a first `cursor=` needs.

**Fix.** `Parameters` refuses an empty operator or time, as empty ids already were. The command refuses an empty `--operator` itself, since the binary protocol cannot tell it from none.

The same model found that an `operator` in an OsmAnd URL is ignored under an operator's key, where the manual said that it makes the fix malformed. Trackers put their mobile network there, and a test has long required it. The manual now says so.

**Tests.** `MessagesTest` and `HoursAndTotalsTest`.
