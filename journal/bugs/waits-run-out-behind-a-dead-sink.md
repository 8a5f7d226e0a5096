# Waits ran out while a dead sink had their operator refused

- **Found by:** a model, by reading, while it looked at [the same fault at a limit](refusal-at-a-limit-raises-false-silent.md).
- **How it showed:** It was not run on real nodes. A backlog that was refused for over a minute, because its operator's spool was full, would have come late, and lost its alerts.
- **Cause:** The owner put such operators among those at a limit, whose waits must run since their end frees held positions. But no wait frees a spool.
- **Fix:** Their waits stand in the shards that refuse them, for 15 minutes at most.
- **Cost:** Their alerts that wait for a position, or for an edit's ten seconds, come that much later.
- **Test:** `WaitClockTest.noWaitFreesASpoolSoAnOperatorThatIsRefusedForItsSinkStands`.
