# Two counters under one id were billed twice

A tester of replayed files, a model, showed it on release 0.4.0. Two trackers on one trailer reported in turn under one id, each with its own counter. One stay was logged twice.

## Cause

Each counter made a sound run, and one was judged after the other as a clock that was set back. `replay` sorted the file that way too.

## The fix

If two counts overlap in time, and either keep the same lag or came in turn, the time stands in for the `seq`. `replay` sorts by time alone if its file changes between two counts four times in a row.

`OddCounterTest.twoTrackersUnderOneIdMakeOneVisit` fails without the fix. `DeviceOrderTest` has the file.

The engine was mended first, and the file stayed wrong because of the sorting. A file that holds all of one tracker's rows and then all of the other's is still taken for a reset.
