# What an export must tell `replay`

Subject: Visits and recomputing. Status: current.

## The problem

`replay` of a cluster's export should give the cluster's alerts. The archive kept arrivals to the second and nothing of the cluster's own delays, so `replay`
gave up gaps that had been filled in a wait's last second or after a failover, and dated some alerts up to a second out. It also stopped at the last row.
With a fourth set of rules it could not have told which had judged a row.

## Options

| Way | Verdict |
|---|---|
| A table of log entries in each segment | A row still has to name its entry, which takes several bits. Reading one device would mean decoding the whole table |
| Rows for the entries that were held up | One slow sender would add 20 rows a second for each shard to an export |
| Milliseconds only for rows that look odd | Every wait of the filter also ends by arrival, so any row can matter |
| Let the engine see only tenths of a second | Waits could end early, to save disk |
| An engine for each shard in `replay` | Exact, but an export has no shards, and alerts would no longer come in order of time |
| **The millisecond for each row, and its operator's hindrance where it has one** | Chosen |

Only the last was built. `experiments/ArrivalCost.java` codes 1.6 million rows of the workload `day`, whose entries vary by 40 ms. The machine was busy, so the
times are rough.

| | Bytes a row | Coding, ns a row |
|---|---|---|
| Whole seconds | 6.89 | 264 to 269 |
| Milliseconds | 7.89 | 253 to 259 |
| The same within 15 minutes of a stall | 8.19 | 290 |

So exact replays cost a seventh more disk for positions. The way back to less is the table of entries.

`replay` has one clock for each operator, which stands whenever any of its devices' shards stood. That is never shorter than a shard's own wait, which is what
the promise needs. It can be longer: a position that just missed its wait on one shard, while another failed over, is in time in the replay.

The first build counted every millisecond by which an entry's stamp outran its time for waits. The two are read a moment apart, so on a real cluster that
added 1% of all time, and the sum was never constant. Now 25 ms of drift is let be, and `replay` starts each wait 50 ms later to make up for it.

On three nodes, with one killed under 15,500 positions of the workload `rough`, the replay had all 1,053 alerts of the cluster, field for field. It had two more, from a
restart that was still in doubt and that the end of the file decided.

## To the millisecond

With 0.5.0, a replay differed from the cluster in five of five recorded runs with faults, and each such device matched when it was replayed alone. There were four causes.

| Cause | Size | Now |
|---|---|---|
| The slack of 50 ms | A miss by under 75 ms was in time | A shard's waits run by its stamps (`StampedWaits`), so there is no slack |
| A device caught up with its shard only for the wait that ended at that row | Seconds, if it sent more rows during the wait | It keeps what it has caught up (`OwnClocks`) |
| Rows of one millisecond shared the longest lead of any shard | Up to that lead, seldom | Each row has its own |
| An export dates a row back to before an edit that it had not met | As long as the edit took to arrive | `received_at` says by how much, and waits go by that |

The slack had also hidden a fault on the other side. A starved owner stamps one entry late, and counts that time for waits in the next. The first was saved as a stand, and the second
was not saved at all, so the shard could give up earlier than its rows said. Now that time is withheld, up to 1 s. Beyond that the wall clock has been set back, and waits must run.

These ways lost, and none was built.

| Way | Why not |
|---|---|
| A mark on each row that came too late | It settles gaps, but not the waits for late backlogs and glitches, and needs a new column and format |
| An engine for each shard | An export would have to name shards, and would change at a split |
| A clock in `Device` | The copies on which the engine tries things out would lack it, and every position would pay for it. Setting the operator's clock ahead round one device's work needs neither |
| Moving the device's saved times back | They lie in ledgers, outages and encoded positions |

Between two of its rows, a device still waits by its operator's slowest shard. So a wait can end later by the wall than it did, though never after the next row.

## The end of an export

The first build put the export's own time in its first row. Then no two exports were alike, and a user could no longer compare one with that of a restored
backup. A closing row in every export would have broken scripts that count lines. So there is a closing row only if the cluster presumed a linger or an
edit after all the other rows, and it bears the time of that alert.

`OperatorFaultsIT` failed on the closing row. It requires every line of an export from before a backup to be in the restored cluster's, and the closing row had gone, since later positions
followed that alert. The test now leaves out that one row. It still compares every saved row and every alert, the presumed one included.
