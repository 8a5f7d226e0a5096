# A replay after retention is judged again

The tester of known bugs, a model, showed it on release 0.4.0. A track with no `seq` that retention had dropped was sent again at its own pace, from its fourth row. Its visit was logged twice. It is still open.

## Cause

No track is left for the look-up, so five live positions prove a clock that was set back.

## What is left to try

No fix has been tried. The engine could keep the hashes of a few positions of each run, so that a replay is known within a part of its length. It could also look up the kept alerts, which have the same times and places.

`OpenOrderBugsTest.aRoundThatIsSentAgainAtItsOwnPaceIsHarmlessOnceItsTrackIsDropped` is expected to fail.
