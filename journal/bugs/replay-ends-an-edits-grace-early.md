# Replay ended an edit's grace early

The tester of order and rules, a model, showed it on release 0.4.0. Parked trucks' backlogs came just over 10 s after an edit, and `replay` had up to four presumed alerts that the node never logged.

## Cause

A shard started the grace when it took up the edit, up to a second after `edited_at`. The export has only `edited_at`.

## The fix

A shard counts the grace from `edited_at` too. If it learns of an edit over 2 s late, only 2 s count, so that a failure of ours does not use up the grace. `replay` then still ends the grace first. Exporting when each shard took up each edit would cure that, but needs a new format.

`ReplayedNearMissTest.anEditsGraceEndsInAReplayWhenItDidInTheShard` was an expected failure, and now passes.
