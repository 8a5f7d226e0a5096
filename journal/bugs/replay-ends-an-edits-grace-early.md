# Replay ends an edit's grace early

The tester of order and rules, a model, showed it on release 0.4.0. Parked trucks' backlogs came just over 10 s after an edit, and `replay` had up to four presumed alerts that the node never logged. It is still open.

## Cause

A shard starts the grace when it takes up the edit, up to a second after `edited_at`. The export has only `edited_at`.

## What is left to try

No fix has been tried. Either the export says when each shard took up each edit, or the shard counts the grace from `edited_at` as far as its waits were running.

`OpenOrderBugsTest.anEditsGraceEndsInAReplayWhenItDidInTheShard` is expected to fail.
