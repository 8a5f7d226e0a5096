# A parked reboot with no times made a device deaf

The tester of order and rules, a model, showed it on release 0.4.0. A receiver that holds its place rebooted where it was first heard, and drove through five zones with no alert.

## Cause

The new count's first position equalled the old one's, which began a replay. With no times, any higher number followed that replay.

## The fix

If that first place is also the device's last, and the next number comes on its own, the replay ends. The positions are then held, and judged if they prove live.

`OddCounterTest.aRebootWithNoTimesAtTheVeryFirstPlaceIsNoReplay` fails without the fix.

A true replay of a round trip with no times, from and to the very same place and at a live pace, now looks like such a reboot. A reboot with no times whose positions come in batches can still be missed.
