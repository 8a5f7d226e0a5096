# Many small senders

Release 0.3.0 was run from 1,000 processes by a script that needed 110 GiB and did not test promise 5.

## One command

| Option | Outcome |
|---|---|
| `bench` starts 1,000 slices of itself | Each reads and checks its own alerts, so the nodes would also serve 1,000 readers. About 70 MB a slice |
| `bench --gateways 1000` | Chosen. A gateway already is a whole client, with its own name and sockets |

One difference remains. Gateways take turns within 100 ms, while slices of one gateway each all send in the same millisecond.

`--fault` used to leave promise 5 untested. It is now tested outside the fault, which ends when the cluster calls itself healthy, and not after a time that we choose.

## What the first run showed

`bench day --scale 0.01 --gateways 1000 --fault kill` is only 8,000 positions a second, in batches of about one row. Three cold nodes and the generator shared four cores of a machine whose load average was 50 to 250.
The cluster fell behind in its first seconds, before any fault, and then acknowledged next to nothing for 80 s on three busy cores. The senders' patience ran out. It is one run.

Three thread dumps of one node had every running owner either in `Senders.newestNanos` or handing an entry to Ratis. From the code, being late makes more work:

- Once senders are late, up to 512 operators get a clock each, and for each of them every entry scans all 1,000 gateways.
- Each of those operators is named in every entry, which makes the entry many times larger than its rows.
- A sender gives a connection up after 1.25 s of silence, and opens another.

Their shares are not measured, and nothing has been changed yet. The first could be one pass over the gateways, newest first, that stops once every operator has been met.
