# What each of the project's tests covers

Subject: Tests. Status: current.

The manual held these details, which only a maintainer needs. [Testing](../docs/internals/testing.md) says how to run the tests.

## Power cuts

A Java agent in each node sees every sync, and keeps a copy of what it covered. A file's sync keeps its bytes, and a folder's sync its names, which is all that POSIX promises.
A power cut takes back the unsynced bytes, the unsynced names, both, or the end of some files from a random sector on.

To see that a test notices a missing sync, set `-Dwaypost.omitSync` to a pattern that matches that sync's stack, such as `OutputStream.flush` for the log's.
For nodes, it goes in `WAYPOST_JAVA_OPTS`.

## The operator's commands

`OperatorFaultsIT` puts the same load and checks on four nodes. Among kills, freezes and cuts it drains a node, removes a live one and a dead one, overrides, takes a backup,
sets a retention and, if it may mount a tmpfs, fills a disk. At the end it restores the backup, which must hold what could be read before it began.

## One Raft group

`FaultSchedulesTest` runs three replicas in one JVM, on the same failing disks and links. Each seed is two bouts of about 5 s: a first fault, and then
stalls, dropped connections, hand-overs and crashes aimed into the recovery, some at a chosen sync. At every acknowledgement it checks that a majority of the disks
would keep the entry through a power cut. It also checks that each term has one leader and is on a majority of disks, that all replicas apply the same entries, and that none
finds its files damaged. Voters do not change in it.

## Stored data

`StoredDataIT` opens a node's folder and a backup of each release, from `e2e/stored`, and compares zones, positions, alerts, a cursor and the
ends of open episodes with what that release gave. A release adds its own archives, once, with `testing/pin-release`.

## The engine

Each rule of [alerts](../docs/concepts/alerts.md) and [order](../docs/concepts/order.md) is a short story in the `engine` module's tests. These tests go further:

| Test | What it does |
|---|---|
| `CasesTest` | Replays whole files |
| `JourneyTest` | Scores seeded trips with outages against the truth |
| `DeafnessTest` | Runs seeded trackers whose counters and clocks go wrong in turn |
| `IndifferenceTest`, `EditIndifferenceTest` | Check that unusable positions, corrected clocks, late backlogs, repeats and zones that are saved again change no visit |
| `TroubledTripsTest` | Sends seeded trips in time, and again delayed, repeated and shuffled, and compares their [visits](../docs/concepts/visits.md). It also checks that reviews change nothing for a wrong clock with no late position |
| `CorrectedVisitsIT` | Does the same on a cluster, through two kills and a split |
| `SimulationTest` | Compares the engine with a plain reference model, on seeded fleets with bad links and edits. It varies the order of arrival and the cluster's delays, and compares replicas that restart from snapshots, split, and differ in their caches |

## A second reading of `8ed2a2cc..f08c3200`

Someone who wrote none of it read the changes to existing tests. No fault test's limit, timing, workload or seed changed, and no existing test is newly skipped.

| Test | Verdict |
|---|---|
| `RoundsTest`, limits | Weaker, along with the product. A storm's onset may leave 2.0 s of work, where it was 1.4. A takeover may have 1.6 s on 32 cores and 1.28 on four, where it was 0.89 and 0.5. The test takes these from `Takeover`, so it would pass any allowance |
| `RoundsTest`, the rest | One more checked round is allowed, but none fewer. The large fleet's positions cost 1,800 ns instead of 1,000, which keeps its share in the old range under the larger allowance |
| `KeysTest` | Weaker alone, since it now refreshes the control tables itself. A new test in `CatalogTest` shows that the catalog does so before it confirms. The two cover what the one did |
| `ReplayedWaitsTest` | As strict. The position that just misses its wait comes 200 ms later, as the wait is that much longer. It now also demands two alerts, and the case that is just in time is unchanged |
| `SchedulerTest` | It follows the new interval. Its tolerance is still 10 entries, which is a larger share of fewer |
| `ShardHistoryTest`, `RescueTest`, `NodeFiles` and the webhooks' tests | As strict or stricter |
| `JourneyTest`, in the earlier `8ad2225f` | Slightly weaker, and justified. `Likelihood` cannot excuse a lost or doubled position, a device with a counter, or a straight route. But it also applies to the pinned seeds on the streets and to journeys with one fault, and nothing bounds how many it excuses |
| CI, in the earlier `d87d58e4` | No weaker. The same tests run, more of them at once |
