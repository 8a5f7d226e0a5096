# Speeds whose unit is a guess

Subject: Jitter and alerts. Status: current.

A plain `speed` in the OsmAnd protocol is in knots from some apps and in metres a second from others. The node guesses from the sender's marks. A wrong guess [raised](bugs/knots-under-okhttp-give-false-speeding.md) or [missed](bugs/speeding-missed-behind-traccar.md) `speeding`.
Only the engine has the track that could tell, and it did not know which speeds were guesses.

| Option | Outcome |
|---|---|
| Drop a guessed speed | Rejected on paper, as it loses what was sent |
| Let the track overrule every speed | Rejected on paper. At one position a minute, a true speed is often twice the mean, and trips written by hand have any places |
| A new flag in the row | The row's byte of flags is full |
| Keep a guessed speed in a range that no real one reaches | Chosen. Logs, segments and snapshots carry it unchanged |

`PositionCursor.toPosition` takes the mark off, so readers see the speed as before. The CSV export has a column for it, so that `replay` agrees with the cluster.
`Ingest` takes it off until every node has version 5. Files that are sent never get it, since the command does not know the node's release. Rows that are rescued from an overruled log lose it.

At first every plain speed was marked, and a tester showed that a slow Traccar Client then lost true alerts after a start. A speed that the node itself reads as knots is no longer marked.
Behind Traccar that cost remains: a speed over one and a half times the mean since the last position does not count.
