# `replay` of a file whose rows are in no order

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
If a device's trips are shuffled and its counter and its clock have both gone back, no candidate is right, and it gets the nearest.
