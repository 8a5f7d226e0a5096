# A skipping counter sent newest first was dropped

The tester of order and rules, a model, showed it on release 0.4.0. A counter went up by ten, the time changed once a minute, and six positions came at a time, newest first. Five of nine zones got no alerts.

## Cause

The gaps of such a counter were measured by time alone, so the newest row seemed to be the next.

## The fix

The counter's usual rise is also reckoned from the number of positions in a run. A sender whose requests have been out of order has its positions held until each request has ended.

`SoundTrackerTest.soDoesOneThatGoesByTensIfTheBatchIsNewestFirst` fails without the fix.

Such a sender's alerts come 0.5 s later, and its positions take the slow path, until 16 requests have been in order.
