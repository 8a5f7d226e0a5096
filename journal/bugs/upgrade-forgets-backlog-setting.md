# The retention command writes back limits that it was not given

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** In a rolling upgrade, `retention --alerts` through a node of 0.3.0 removed the `--backlog` that had just been set. Two commands at once undo each other in the same way.
- **Cause:** The command read all limits and wrote them all back. No other command does.
- **Fix:** It sends only what it was given, to `PATCH /v1/retention`, which merges that into the newest policy.
- **Cost:** One more request in the API. A node of 0.4.0 lacks it, so there the command still writes all limits, each of which that release knows.
- **Test:** `RetentionTest.commandsThatSetDifferentLimitsAtOnceUndoNothing`.
