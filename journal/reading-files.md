# Reading files

Subject: Requests, files and sinks. Status: current.

Positions and zones come as people saved them, and the same readers sit on the HTTP path. The contract asks that a bad
row cost no other, and the budget for a whole position is about 2 µs of CPU.

Figures are thread CPU, best of several passes, on a shared 32-core machine. Where two are compared they come from one
run, unless stated. `experiments/ReaderCosts.java` repeats the first table.

## Our own CSV splitter, against FastCSV

| | Ours | FastCSV 4.4, strings and the JDK's parsers |
|---|---|---|
| CPU a row, `day` file | 380 ns | 681 ns |
| Rows kept of 1,000 when the first starts with a stray quote | 999 | 0 |

The plan was FastCSV. Speed alone would not have ruled it out: its callback form hands over character ranges, and would
probably close most of that gap (not measured). Recovery did. A streaming parser that meets an opening quote has consumed
everything up to the next one before it can know that the row is bad. Ours looks ahead without consuming, and on failure
drops one line. Quoted line breaks still work.

NDJSON has the same problem, and the library can be kept: each line gets a Jackson parser of its own. That cost 782 ns a
row against 708 ns for one parser over an array. Jackson on bytes rather than characters was not tried.

## What the profiles showed

| Guess | Found | Now |
|---|---|---|
| Opening a reader is cheap | 4.6 µs for one JSON row, in stream buffers and decoders | 1.3 µs, straight from the body's bytes |
| Only `...Z` needs a fast path | Python writes `+00:00`, which took the regular expressions: 2,951 ns a row | 349 ns (a later run) |
| The test for "n/a" is off the hot path | It ran on every value that ends in a letter, so on every ISO time, and led the profile of the bus traces | Guarded by length |
| A class-data archive will speed up commands | 0.76 s to 0.73 s: picocli's classes are too old to archive | Only the named command's options are built: 0.6 s, against 1.0 s for `--version`, which builds all |

## Guessing, and not guessing

Every spelling with one meaning is read. With two, the row is refused and the message names the flag.

- **No time zone.** Assuming UTC gives plausible alerts at the wrong hour, and with dated zones the wrong alerts.
- **Slashed dates.** Deciding row by row would read 19/02 and then silently misread 01/02 in the same file.
- **`id`, `speed`, `acc`.** In the public sample files `acc` is acceleration, and `SPEED` gives no unit. `id` is as often a row's.
- **Ids of zones.** A hash of the shape is stable, but a redrawn zone would then be a second zone. The name comes first.

We ran 469 re-saved variants of ten small samples through the readers. Two kinds gave a wrong result in silence. A
spreadsheet's row of totals became a device called Total, at the sum of the coordinates. And reordered columns changed the
kept properties' text, so each zone would have got a new revision; they are now sorted.

Our own tests found two more. Jackson reads `null` as the number 0, which put a vertex on the equator. And a property that
lost to a better name, or was ignored by flag, was kept under its own name, so the node acted on it when the command sent
the zone on: `"operator": "Shell"` would have moved a zone to another operator. Such properties are now renamed.

## Importing zones

One thread parses, at about 5.5 µs a zone, and the common pool validates. Sending one 30 MiB request at a time left the
node's parser idle while the catalog saved. With two in flight, 500,000 zones took 14.3 and 14.2 s against 16.6 and 17.4 s,
run alternately on a machine with four times as many runnable threads as cores. Requests that share a zone never overlap.
