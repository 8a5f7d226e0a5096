# Pinning what 0.6.0 stores and decides

Subject: Tests. Status: current.

## The problem

[The pins of 0.5.0](pinning-0.5.0.md) took a program that was compiled by hand, a script and a test, and added 3.9 MB. Rules 6 were changing until the last hour, so their recording had to be repeated.
Those logs were also played by one whole engine, which no shard has under rules 6.

## What is pinned

`testing/pin-release` records it all, in about four minutes. The pins are of d2d70f46. One later commit changed product code, which only reviews use.

- **Decisions.** The same 240 logs are played by an engine whose slices are halved above two devices. So the order of alerts among slices, the sharing of work and the sliced checkpoint are pinned too. The last digest follows an audit, so it covers every byte of the state.
- **Stored data.** There are the three archives of `StoredDataIT` and the busy one of `StoredHistoryIT`, as before. A new one has opening hours, a lock, and a group that changes before and after the backup.

| Option for the decisions | Size | Why it lost or won |
|---|---|---|
| Every log's checkpoint, as for 0.5.0 | 3.6 MB | The digest already covers the bytes, and each checkpoint costs two more plays |
| Only the last 96 logs | About 2.5 MB, by the earlier files | It gives up logs, and saves little |
| No checkpoint | Under 10 kB | A later build would never have to read one that this build wrote |
| **Every log, and every seventh checkpoint** | 0.5 MB | Chosen |

The new plays took 190 s of CPU on busy cores. `HandOverTest` leaves them out until there are later rules to hand them to.

Not pinned: the size at which a real shard halves a slice, sinks' rows, and answers to the look-ups of exits. Nobody has measured which provisions of rules 6 the logs reach.

## What went wrong

- **A race in `StoredDataIT`, which the archives of 0.4.0 and 0.5.0 had too.** Their job zone reaches a silent truck 10 s after the node starts. The test knew that this adds an alert, and asked for alerts first. But it also adds a row to the export of positions, which came second and lost the race once on busy cores.
  Both are now asked for at once, and compared as before. That narrows the race and does not end it. The archive of 0.6.0 is made after that alert, so it has none.
- `UpgradeTest` once failed on all three counts, because the build folder still had a recording from before a change of the sweep. So the pin does notice such a change.

## An upgrade under load

[upgrade_with_buses.py](experiments/upgrade_with_buses.py) took three nodes from 0.5.0 to c4c17652 by kills, on busy cores. It lost none of 647,149 positions, and its 14,027 alerts were those of GEOS away from edges.

## The README

On 1060d41b, `./waypost demo` built itself in a fresh clone and its promises held, as they did from the archive. The depot's example printed its alert from both, with other ports and another folder.
`mvn verify` built the archive in that clone, with the formatter and the analysers. It was given `-DskipTests`, which leaves out only the unit tests, and was stopped for want of cores after ten classes of process tests had passed. The whole command was not run there.
