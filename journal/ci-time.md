# How long CI takes

A full run took 54 minutes on 32 cores, and most of those cores were idle for most of it. Six stages ran one after another (2,969 s), each began with its own Maven build, and
seven of the manual's examples built the tree from nothing. The aim was 25 minutes with no test dropped, and no fault test's limits, timing, workload or seed changed.

| Change | Before | After |
|---|---|---|
| One quick build, and a copy of it for each stage | A build in each stage, with Error Prone | 25 s in all. `verify` alone still compiles with the checks |
| `OverloadSimulationTest`'s 5,000 cases side by side | 508 s | 89 s |
| The manual's Maven examples keep their copy's classes, and those that only compute are a stage of their own at low priority | The longest was queued 81st of 86 | 89 s, from the start |
| `stacked` and `abuse` start at once | After `manual` and `nodes` | Off the critical path |
| Four lanes share the other 20 cores | One stage at a time on 16 or 32 | See below |

## Sharing one build

| Way | Verdict |
|---|---|
| `mvn install`, then bare `surefire:` and `failsafe:` goals | It leaves a release's version number in the user's own Maven repository, where a later build with no `-am` would silently use it. Stages in one tree would also share their reports' folders |
| A copy for each stage, as it is | The compiler plugin lists its inputs by absolute path, so it compiles every copy again |
| **A copy for each stage, with `useIncrementalCompilation=false`** | Despite its name, that makes the plugin go by the files' dates. A stage pays only for packing the jar again |

`verify` has to be the README's own command, so it deletes its copy's classes and builds from nothing. That is also what shows every file to Error Prone.

## The first trial

It ran at idle priority beside other work, so these are upper bounds. Every stage passed, in 1,537 s in all.

| Stage | s | Stage | s | Stage | s |
|---|---|---|---|---|---|
| `verify` | 1,014 | `long` | 498 | `schedules` | 215 |
| `abuse` | 960 | `tools` | 416 | `audit` | 106 |
| `manual` | 913 | `faults` | 376 | `builds`, `overload` | 89 each |
| `stacked` | 617 | `nodes` | 249 | `lint` | 54 |

I had put `long` after `verify`, on a guess that `verify` was short, and that lane alone set the total. I had also taken `stacked`, at 1,304 s in an earlier run, for the floor. Its pace
follows how busy its nodes' cores are, so it keeps cores of its own and nothing is queued behind it.

Splitting the 20 shared cores into fixed sets was the first layout. The lanes' needs come in bursts, such as a cluster's start, so one set stood idle while another was short. They now share them, by priority. The abusers' own
processes keep first call on four, since a starved abuser would offer less abuse.

A second reader found that the copies had silently dropped a test: one in `ConnectorsIT` skips itself without the npm packages that `lint` used to leave in the common tree.

## What was not done

- The manual's HTTP examples still start a node each, and no node has an ahead-of-time cache. Neither was needed.
- Tests that draw a new seed at each run still do, so any run can find an old bug. The failure's summary now names the seed of each.
- The only limit that changed is the 600 s for the manual's examples that merely build or compute. They now wait beneath everything else, and have 30 minutes.

## With the machine to itself

The first run at normal priority took 26 minutes, with a day's new tests added. `verify` (1,425 s) and `manual` followed by `slowness` were the longest lanes. Two changes followed. `verify` builds two
modules at a time, so that the small ones overlap the engine's tests. And the manual's 500 seeds of `SimulationTest` joined `builds`: my pattern had missed that example, so it was still queued near the end.

## With the features in

The tests of erasure, recomputing and buckets made `verify` the longest lane again. Test classes that only compute now run in several JVMs at once, in `engine`, `engine-legacy`, `record`, `catalog`, `geo` and `cli`,
and three short tests with a cluster run at once where two did. No test changed. Two runs in a row from a clean clone of 8ed2a2cc then took 24.7 and 24.8 minutes. Beside other heavy work a run takes 45 to 50 minutes and fails
on starved clusters, even if that work has idle priority.

## A place for the long audit

The audit of 90 s first ran in a lane, on ten cores that four other lanes also used. Its p99 was 3.58, 4.74 and 5.004 s in three runs, where promise 5 allows 5 s. Its cold nodes use nearly six cores in their first seconds, and
every stage syncs to the same disk. Niceness did not shield it, since the kernel shares a core between sessions first. We next started it once every lane but `verify` had ended, on the 16 cores that `verify` does not use.
That gave 3.39 s and then 5.16 s. In the second run, three saves in the first four seconds took 0.5 to 0.8 s, and reads stayed quick during two of them. That points to the disk, which `verify` and the stage's own fresh copy of the tree were using.
It now runs alone, after that copy has been written out. Its limits, seed and workload are the same. The whole run takes about 38 minutes, which misses the aim of 35. Alone it gave 5.18 s, so the disk was [a wrong guess](bugs/cold-cluster-misses-promise-5.md).
