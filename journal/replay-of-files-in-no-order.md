# `replay` of a file whose rows are in no order

Subject: Requests, files and sinks. Status: current.

## The problem

A bus archive that was grouped by trip lacked 57 of 1,042 alerts in `replay`, which exited 0. File order stood for arrival and the clock was the greatest
time so far, so an earlier trip was a backlog whose wait had ended.

## Options

| Way | Verdict |
|---|---|
| Warn | The answer stays wrong |
| Never end a wait in such a file | The engine gives up a device's first wait before it can know that an earlier trip will come, unless it holds every row |
| Sort by time, or by `seq` | Each destroys a file that is in order today: the first if a clock is set back, the second if a counter restarts |
| **For each device, the best of three orders** | Chosen |

Only the last was built. `DeviceOrder` counts the faults that the file's order, the times' and the counter's each need, and the file's wins a tie.

## Wrong guesses, all caught on paper

- One scale for all three orders fails both ways. If the faults at a step add up, a clock that is set back during an outage looks worse than the same rows
  sorted. If only the worst counts, a lone wild `seq` is moved to the end. So a sorted order answers for all of them, and the file's for the worst.
- With no `seq`, sorting by a clock that was set back shuffles two stretches of road together. The length of the path does not show a short overlap in a long
  file, and speed does not show one in a yard. The rhythm does: the shuffled rows are twice as close in time as the device ever reports.

## Cost, and what is left

A file with no `received_at` is now read to its end before the first alert, into a temporary file. If any device needs sorting, each row takes 32 bytes of memory.
A device with no `seq` whose clock is set back to before its first row is sorted, since two trips in the wrong order look the same.

## When counter and clock have both gone back

No sort is right then. `TripChain` cuts the file into trips, joins those that plainly go on from each other, and looks for the cheapest order of the chains by counter, clock and place.
These are wrong files of 1,000 from `TripChainTest`'s generator, before and after, with the second on unused seeds. Each has twelve shuffled trips.

| | Anywhere | To and fro | A third of the trips begin elsewhere |
|---|---|---|---|
| A sound clock, and a count for each trip | 1,000 to 0 | 1,000 to 0 | 1,000 to 4 |
| Both go back amid a trip | 1,000 to 0 | 1,000 to 10 | 1,000 to 8 |
| Each goes back at its own time | 998 to 1 | 997 to 0 | 997 to 19 |
| Both go back at a rest | 934 to 16 | 946 to 243 | 952 to 160 |

The first row was a surprise: the file's order tied with the times', since both restart at each trip. Of the same 12,000 files in their true order, 71 were rearranged before and 14 are now.

| Try | Result |
|---|---|
| Join the cheapest pair first, with no search | 220 and 157 wrong where there are now 8 and 19. A skip to another place looked cheaper than the true step |
| Charge the file's order only for the worst fault at each step, as the sorts' contest does | Every misplaced trip then had a free step of the clock. It now gets one allowance in all |
| A leap of the counter as cheap as a skip | 724 wrong for a shuttle at a rest, with the first way of joining |
| A dearer step of the clock, 10 for 6 | Worse at a rest (29, 275 and 157 for 16, 251 and 125), and no better with a sound clock |
| A dearer restart at a high number | No clear change |
| The same cost for a step of the clock whether or not the counter goes on | 7 and 117 for 19 and 160, but it breaks a sound counter whose clock went back a day |

What is left has another history that gives the very same rows, such as two rounds from one depot that each count from 1. The test shows two such pairs. A sound clock is believed if one
explains the file as well. Where trips do not join up, the choice is only the likelier by these costs. The sender's `epoch` or `received_at` would decide it.

## Naming the guesses

Such a choice was silent. `replay` now cuts the chosen order into stretches, and names the device if swapping some would cost less than one unseen move. These are the same shuffled files.

| Of 1,000: wrong and named, wrong and silent, right and named | Anywhere | To and fro | A third of the trips begin elsewhere |
|---|---|---|---|
| A sound clock, and a count for each trip | 0, 0, 0 | 0, 0, 0 | 1, 0, 0 |
| Both go back amid a trip | 0, 0, 0 | 8, 0, 0 | 5, 1, 10 |
| Each goes back at its own time | 0, 0, 0 | 4, 0, 2 | 20, 0, 0 |
| Both go back at a rest | 9, 6, 2 | 236, 15, 231 | 145, 13, 476 |

In the first two columns, every silent miss was put in the order of a clock that never goes back. It is the file of a sound device whose counter restarted, so the clock is taken at its word.
The shuttle's 231 are exact ties that happened to fall rightly.

| Try | Result |
|---|---|
| A margin of one whole unseen move for every file | It names 150 of 1,000 sound clocks, and 462 right files in the first column |
| The narrow margin also where trips do not join up | 46 silent misses in the last cell in place of 13, and 99 right files named in place of 476 |
| Keep the sorted order at a near tie | More files were wrong: 8, 19 and 14 amid a trip, for 0, 8 and 6 |
