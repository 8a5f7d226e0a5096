# Metering changes a garbled device's alerts

The tester of known bugs, a model, showed it on release 0.4.0. One request with 1,500 garbled positions gave 116 alerts on a node that saw 64 cores, and 78 on one that saw 1. It is still open.

## Cause

`Past.isPutOff` is part of it. The rest is not known.

## What was tried

Five garbled requests were each judged under four allowances, and 13 of the 20 runs differed from the unmetered one. With `isPutOff` switched off, 8 still did. Also queueing a device's rows while one of its runs is interrupted changed none of those.
Queued rows are taken over many ticks, so look-ups are answered between them. That is the next suspect.

On four busy cores, the script's nodes did not settle within its 200 s. Their operator's clock of waits stood still for over a minute, with 1,400 positions held.

`OpenOrderBugsTest.theAllowanceChangesNoAlertOfAGarbledDevice` is expected to fail.
