# A late visit took its pair back to an older revision

The long run of `SimulationTest` found it at seed 1166, after changes to the order stage had given that seed another order. A late enter had revision 3, after an exit with revision 4.

## Cause

A fast clock met a dated revision early, and then went back to 1970. The device gave that revision up, and only pinned the pairs that had alerts under it. A late backlog was judged by the older view, and `Harvest` did not look at pins that were made after its gap had opened.

## The fix

`Harvest` logs no visit under an older revision than its pair's pin.

`SimulationTest.aLateVisitTakesNoPairBackToAnOlderRevision` runs that seed, which fails without the fix.
