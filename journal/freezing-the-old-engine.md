# Getting the rules of earlier releases out of the engine

Subject: Membership and upgrades. Status: current.

## The problem

The engine of 0.3.0 asked which rules it was under in 290 places, in 53 of its 123 files, and had no flag left in a device's row. The order stage was to be
replaced, and nobody could do that while every line had to go on giving the alerts of three releases. Yet a log's tail must be judged by the rules that it
was logged for, since its alerts may have been delivered, and in a rolling upgrade a new node must follow, and be followed by, a node of 0.3.0.

## Options

| Way | Why not |
|---|---|
| Keep branching | A fourth set of rules in the same lines |
| Migrate the state at the first start | The tail still needs the old rules, and a migrated replica cannot follow an old owner |
| Log results, not positions | The owner must judge before the commit and undo after a lost election. Old tails still need old rules |
| Load the old jar apart | A second zone index in memory |
| **A frozen copy in a module** | Chosen. It costs 20,000 lines that nobody edits |

The first four were ruled out on paper, and none was built.

## How the seam is made

- **The copy has its own types throughout**, even `Tick` and `DeviceStatus`. Sharing them would have saved 250 lines of conversion, but every new field of
  the live engine would then have meant an edit of the copy. It differs from 0.3.0 only in its package, the order of imports and the access to some members.
- **The state goes over by named fields, not as a checkpoint.** The first plan had the live engine read the old layout, which would have pinned its rows for
  ever. A neutral record for each device was the second, and would have listed every field three times. Now `handover` reads the frozen objects and calls
  the live engine's own setters, so a change of layout needs nothing, and a change of meaning fails to compile. Two small parts, the sweep's orders and a
  device's pair times, still go through their codecs.
- **A retired device is given a scratch row** and copied like any other, so the order stage has one function to convert its state and not two.
- **An empty shard starts in the frozen engine**, and its first entry hands over nothing. Choosing the engine by the cluster's level when a replica is
  founded looked cleaner, but a replica founded after the level rose can be sent a log that begins under the old rules.

A shard of 333,000 devices takes 0.34 to 0.44 s of CPU to hand over in a cold JVM (`experiments/HandOverCost.java`). So the shards are not made to take turns.

## Evidence

The record of 0.3.0 was made by that release's own jar (`experiments/RecordRelease.java`): 144 logs with 50,231 alerts. Its checkpoints hold 268 devices with
gaps, 52 with strays, 66 with a late backlog unread and 8 with one half read, 58 operators with arrears and 10 with retired devices.

- Seeded ticks for the checkpoints caught no half-read backlog at all, though the logs had plenty. Eight ticks are now picked by hand.
- While the live engine still judged as 0.3.0 did, each of the 288 recorded logs of three releases was handed over at three points. All 864 runs gave exactly
  the alerts of a run that stayed in the frozen engine. That test could not stay, since the rules then changed.
- The untidy archive in `e2e/stored` was first made with a wait of 3 s still open at the backup, so what a restored node listed would have depended on how
  soon it was asked. It was made again.
