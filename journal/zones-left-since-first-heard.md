# Which zones a device has left since it was first heard

Subject: Order and clocks. Status: current.

## The problem

A visit from before a device's first position may be logged only if the pair has had no alert since. The row had 13 bits for that, so each zone that the device had left
refused one in 13 of all others. After 40 zones it refused every one: `LateBacklogTest.soItDoesHoweverManyOtherZonesTheDeviceHasLeftSince`.

## Options

| Way | Cost | Verdict |
|---|---|---|
| Remember that time as an outage from the start | 1,294 bytes a device instead of 480, measured earlier | Too large |
| A second word of bits | 8 bytes a device. After 40 zones it would still refuse 41% | Not exact |
| A list of zones for each device, in its first day | At 100 zones a day, 1.6 GB on a large fleet's first day, and as much in each checkpoint (an estimate) | Too large |
| **Keep the bits, and ask the log about any zone that they do not rule out** | Nothing for a device with no such backlog | Chosen |

Only the last was built.

## How it works

The reading of the backlog passes over a doubtful visit and notes its zone. The shard's owner reads the device's exits, logs the answer, and the backlog is read again.
An exit between the reading of the log and the answer's entry is caught by the notes that any open outage keeps. The device counts as waiting, so no review adds the visit first.
After 15 minutes with no answer it stops asking. `replay` has no log, and keeps a hash of each pair that has had an exit, up to six million. It does so only for files with arrival times, since it sorts the others.

## What it does not do

Whenever an exit may be missing from the log, no zone is ruled out: after an erasure of the device, or with a retention shorter than the device's age. An alert out of order would be worse.
A device that is retired while it waits stops asking. One that enters the zone while it waits has then been there since, whereas `replay`, which answers at once, logs the visit.
In each case a review still adds the visit.

## Wrong guesses

- That the visits could be asked instead of the exits. They include those that a review has added and leave out those that it has removed, and the order of alerts cares about neither.
- That a late visit from this backlog should set its zone's bit. A backlog through thousands of zones would then ask about nearly all of them, 256 at a time.
