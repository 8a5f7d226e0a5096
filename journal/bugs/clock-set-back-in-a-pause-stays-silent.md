# A clock set back in a pause stayed silent

The tester of order and rules, a model, showed it on release 0.4.0. A clock was set back 35 s during a pause of 50 s. The device got a `silent` while it reported every 2 s, and no `resumed`.

## Cause

Its counter and clock had gone on by about the same, which `OtherClock` took for a backlog however long it kept pace.

## The fix

Such positions are a sign of life once they have kept pace with our clock for more than one and a half intervals. A backlog catches up instead.

`WrongClockSilenceTest.notIfItWasSetBackDuringAPause` fails without the fix.

The wider generator then showed false silences for times in whole minutes, for batches sent newest first, and for a clock that leaps ahead and comes back. A new position that cannot be backlog now puts a `silent` off by one limit. Among 1,000 trips with a wrong clock, those with a false `silent` as their only fault fell from 72 to 1. With a reboot as well, 37 are left.
