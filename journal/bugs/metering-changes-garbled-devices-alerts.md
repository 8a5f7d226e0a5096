# Metering changes a garbled device's alerts

The tester of known bugs, a model, showed it on release 0.4.0. One request with 1,500 garbled positions gave 116 alerts on a node that saw 64 cores, and 78 on one that saw 1.

## Cause

Two kinds of work stop when the credit runs out: judging a held run, and letting go of hundreds of runs (`Past.isPutOff`). Each is taken up again by a fresh sort, which need not decide as the interrupted one would have.
Three garbled requests under three allowances differed in 8 of 9 runs, and in none with both interruptions switched off. That is no fix, since those interruptions keep one operator from holding up the others.

## What was tried

Five garbled requests were each judged under four allowances, and 13 of the 20 runs differed from the unmetered one. With `isPutOff` switched off, 8 still did. Also queueing a device's rows while one of its runs is interrupted changed none of those.
Holding back the answers to look-ups until the queue is empty left 8 of 9. So did queueing the rows as well, and resuming with the interrupted sort's own terms. What is left is to save the whole state of a sort.

On four busy cores, the script's nodes did not settle within its 200 s. Their operator's clock of waits stood still for over a minute, with 1,400 positions held.

## Fix

Such runs are [no longer sorted at all](../naming-guesses.md#garbled-runs). They are left out and named. `GarbledTest` compares four allowances.
