# A late position was taken for a clock that was set back

The lead developer, a model, found it with the combined fault test. A tracker with a right clock and no `seq` sent one position about 20 s late, while its requests stalled. A new epoch began, and a visit of 30 s was billed as 165 s.

## Cause

When another gap was open, the search weighed the late position's place against its time. A vehicle that stands or shuttles is often nearer to the front than to its true neighbours, and the sound positions after it then counted as proof of a new clock. A backlog could also be chained across the live position that had overtaken it.

## The fix

`Stragglers` takes a run as late, with no search, if its times fall in a gap, the vehicle can have reached its places, and the device has since gone on by its usual clock. Such a run is not chained beyond its gap.

`StalledLinkTest` fails without the fix. Of its first 3,000 seeds, 30 were wrong.
