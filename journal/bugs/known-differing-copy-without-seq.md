# A differing copy with no seq gave a false visit

The tester of recorded runs, a model, showed it on release 0.4.0. Vans repeated an earlier time at a place 220 m off, and 10 of 150 got a visit to a zone that they never entered.

## Cause

Another place at a judged time looks like a clock that was set back. The search had to put the position somewhere, and the sound ones after it counted as its proof. The next sound position could also be chained to the copy.

## The fix

`Strays` keeps one or two such positions out of the search and the line, unless they lie on the way or share a new clock with the run after them. They are dropped once the device has gone on. A position goes on from the front, or from the first copy, unless the stray is nearer to it.

`DifferingCopyTest.noneWithNoSeqIsJudgedAmidSwapsAndBacklogs` fails without the fix.

The first try dropped every short run that went back in time and lay off the way. That lost the first positions of a new clock just before an outage, in three seeds of `JourneyTest`. The second missed copies of positions that were still held, and left 6 of the 150 vans wrong.
A repeat with no `seq` now costs a look-up if other positions are held beside it.
