# How long CI takes

Subject: Tests. Status: current.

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

## A queue in place of the lanes

By 0.5.0 a run took 36 minutes. `verify` tested the modules in turn, so process tests waited for all others, and lanes stood idle behind it. The aim was 20 minutes with no test dropped or shortened.

Each module and each process test is now a job. A job declares the cores that it keeps busy on average, and any that it needs to itself. All but one start in the order of their length.

| Choice | Verdict |
|---|---|
| Cores of its own for every job | A cluster takes six cores as it starts and two afterwards, so most would idle |
| Shares of single cores, packed | A job that needs half of each of eight cores waits until all eight are half empty |
| **One pool with a sum of loads, and own cores outside it** | Those with own cores start first, so nothing has to be drained for them. Each other job sees the 16 least loaded cores |
| Let a short job pass one that does not fit | It can put a wide job off to the end. A strict order idles only a core or two |
| `mvn verify -pl e2e -am` in a full copy for each job | It packs a jar of 100 MB each time, and there are 70 jobs |
| **Maven's bare test goals, after a `compile` that is told to do nothing, in a copy made of hard links** | About 7 s of CPU for a job, and the poms still say how tests are run |
| JUnit's own launcher | It would save those 7 s, and repeat the poms' settings |
| An archive of classes for the nodes | It halved a node's start, from 9.5 to 5.0 s of CPU on a busy host, and did little for a command. Not built: it would make the restarts of fault tests milder, and saves about a minute |

`verify` is still the README's command from nothing, and runs the tests of every module that has no job. So a new module lands there, and a new process test gets a job with the usual needs.
A listener notes each class's times, and the run fails if a job's class ran no test. That would have caught `ErraticStoreIT`, which had never run.

### What the jobs cost

These were measured a few at a time on six cores, beside other work. The host took up to 47% of the machine's time during some of them, which tripled the CPU time of a node's start.

| Job | Wall, s | CPU, s | Job | Wall, s | CPU, s |
|---|---|---|---|---|---|
| The build | 41 | 99 | `TogetherIT` | 453 | 1,352 |
| `verify`, to its last module | 462 | 537 | `production` | 337 | 1,264 |
| `engine` | 343 | 880 | `stories` | 219 | 806 |
| `engine-legacy` | 171 | 554 | `ChartIT` | 123 | 308 |
| `record` | 173 | 426 | `audit` | 129 | 261 |
| `builds`, unfinished | 605 | 1,358 | `ConnectorsIT` | 134 | 236 |

`TogetherIT` took 503 s in a second run. The other jobs' needs are estimates from the stages' old times, and `jobs.tsv` of a whole run should replace them.

The quick check has been timed only on six busy cores, with no module changed. Its jobs took about five minutes there, most of it in `StoredDataIT`. A changed `engine` adds 15 core-minutes, and `cluster` takes 333 s by itself.
`StoredDataIT` opens up to three archives at a time there. `StoredHistoryIT` failed when run so, since its store's address is set for the whole JVM.

### The floor

The declared needs come to 750 core-minutes, and [playing the queue](experiments/ci-queue/simulate.py) with them gives 25 minutes on 32 cores, after a minute's build. So 20 minutes cannot be had by ordering alone.
The abuses hold 190 of those core-minutes, and the longer of their two jobs takes 16 minutes by itself. A process test keeps about two cores busy, mostly with nodes that start and with code that is never optimised.
Only cheaper starts or a second machine would lower the floor.

### Wrong guesses

- That niceness protects other work. Linux shares cores between sessions first, so it orders only the jobs of one run, which is why they all stay in one session.
- That a core is a core. While the host stole nearly half the time, a run would have started twice as many clusters as it could carry. The queue now counts a core as the share that it has lately been given.
- That links are as good as copies. Making one changes the file's `ctime`, and `tar` fails on a file that changes as it is read. The manual's jobs get real copies.
- That the jobs with cores of their own could all start first. The fourth found no six empty cores, and held up the whole queue until another ended. `TimelyIT` now comes last, where the disk and the host are quiet too.

In one trial at idle priority beside other work, the disk stalled for two minutes while `stacked` wrote its 9 GB, and a test of three seconds took 118. If that recurs, the abuses' folders could go to memory.

### The first whole runs

The first took 32 minutes and 637 of CPU, beside other work. The second had the machine nearly to itself, and took about 29. So the aim of 20 minutes is missed, and 32 cores that never idled would only just meet it.

| Job | Wall, s | CPU, s | Remark |
|---|---|---|---|
| `abuse` | 1,332 | 4,410 | It alone is over 20 minutes, so it must be cut in two |
| `manual` | 708 and 1,177 | 4,625 and 4,938 | In the slower run one example passed its ten minutes |
| `builds` | 864 and 1,221 | 2,398 and 2,446 | |
| `stacked` | 634 | 1,705 | |

For the first five minutes only five jobs run, because three of them keep 20 cores to themselves and use about half. Fifty short jobs then fit in the last seven minutes.

### At the release of 0.6.0

A whole run took 26.0 minutes and 588 of CPU, which is 18.4 minutes on 32 cores that never idle. Its last job was `TimelyIT`, which waits for six empty cores. `StoredDataIT` took 456 s where it declares 200, and ended 8 s before that.
Starting it earlier would gain nothing while `TimelyIT` comes last, so the order was left as it is.
