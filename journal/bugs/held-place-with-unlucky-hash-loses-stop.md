# A held place with an unlucky hash lost its stop

The tester of plain use, a model, showed it on release 0.4.0. In 2 of 20,000 generated stops, all 20 positions at a dock counted as an old fix. The visit was lost, and a false `silent` was raised.

## Cause

Old places are known by 16 or 13 bits of a hash, and an empty slot matched the hash 0. A chance match was forgiven only if the next position went on from it, which a held place never does.

## The fix

An empty slot matches nothing. A place that matches once is new if it lies ahead of a moving device, within one and a half steps.

`SoundTrackerTest.aHeldPlaceIsNoOldFixThoughItHasTheHashOfAnEmptySlotOrOfOneBehind` fails without the fix.

A chance match is still possible for a stop behind the last heading, or after the receiver has wandered. That rate was not measured. Ending it needs more bits in each device's row.
