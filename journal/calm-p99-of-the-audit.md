# Where the audit's calm p99 comes from

Subject: Measurements. Status: a record of runs.

## Problem

The audit of 90 s failed on a busy machine, with a calm p99 of 5.00 s. Its last lines did not name the checks. Its record, which turned up later, had a p99 just over 5 s after all nodes stalled for 0.9 s in the first second, and [a wrong epoch](bugs/several-differing-copies-begin-an-epoch.md). Elsewhere it had had 3.6 to 7 s.

## What it measures

About 920 alerts count. A sixth of them are decided in the first half-second, and half of those belong to devices that are first heard with no `seq`, or with one above 1. These wait 3.2 s by rule, so the p99 is that wait on a cluster's first second.

That cluster is not idle. In its first 8 s, a hundred stories begin on three cold nodes, which used 5.7 of the 6 cores that they had. The compiler had a sixth of that, and the audit's own Python a tenth.

A trace of each owner's clock of waits gave these parts:

| Part | Seven cores | Four cores |
|---|---|---|
| The wait | 3.2 s | 3.2 s |
| The first request reaching its shard, and the alert being saved and read | 0.1 to 0.3 s | 0.3 to 0.7 s |
| Waits standing because an event loop had not read its sockets for over 0.5 s | None | 0.5 to 0.7 s each time |

| Conditions, one run each | Calm p99 |
|---|---|
| Seven cores, in two runs | 3.45 and 3.54 s |
| Six cores | 3.66 s |
| Six cores, and 40 busy loops on another core in the audit's own session | 4.19 s |
| Four cores | 4.61 s |
| Two audits and a build on seven cores | 7.6 and 7.8 s |
| Seven cores, with every sync taking 100 ms, in two runs | 23 and 25 s |
| The same, once [backlog was no longer starved](bugs/slow-disk-starves-backlog.md) | 5.6 s |

Linux shares cores between sessions first, if `sched_autogroup_enabled` is set. Each node has a session of its own, and the audit shares one with whatever started it. So `nice` protects nothing, and a busy parent slows the very process that holds the stopwatch.

## Options

| Option | Verdict |
|---|---|
| End the starving of backlog | Done. It was the only stall that the rule does not ask for |
| Let the clock of waits catch up after a hiccup | Not built. A gateway that sends one request at a time is still late then, as [our-delay.md](our-delay.md) says |
| Take the 0.2 s that every wait has off each stand | Not built. It gains 0.2 s, and uses up the margin for batching |
| Warm the nodes up, or make requests cheaper | This is speed work |
| Give the audit cores and a disk of its own | Chosen for CI. Promise 5 is for a healthy cluster |

Two other checks could fail on a slow machine: [a look-up](bugs/look-up-is-an-unnamed-wait.md) and [a lengthened wait](bugs/audit-forbids-a-documented-delay.md). The audit's last lines now name each broken check.

## Whether the check can be binding in 0.6.0

Two whole runs of CI had given 3.94 and 3.53 s. These runs had the job's command and seed, and were ended after their calm seconds. They had six cores to themselves, where CI gives eight, while the machine's other cores were busy.

| Time that the host took | Slowest of the first saves | Median of later saves | Calm p99 |
|---|---|---|---|
| 3% | 0.57 s | 0.16 s | 3.75 s |
| 6% | 0.49 s | 0.18 s | 3.59 s |
| 10% | 0.60 s | 0.18 s | 3.90 s |
| 11% | 0.54 s | 0.18 s | 3.77 s |
| 18% | 0.73 s | 0.28 s | 4.66 s |
| 26% | 0.66 s | 0.38 s | 5.11 s |
| 31% | 0.81 s | 0.38 s | 4.87 s |
| 34% | 0.85 s | 0.36 s | 5.48 s |
| 18% and 30%, with the optimising compiler on | 1.06 and 0.89 s | 0.44 and 0.61 s | 6.39 and 6.48 s |

A tenth of the 917 alerts wait 3.2 s by rule, so the p99 is always one of those. On a quiet host one cold save and a read make up the rest. Once saves take over 0.5 s they count as our delay, and lengthen the wait as well.
So the figure follows the CPU that cold nodes get, and no single stall is left to remove. The host has taken 47% during CI, so the check is still not binding.

One whole run of the job, beside light work on the same cores, gave 3.76 s and held every promise.

Warming the cluster first would pass, but would be an easier test. A check that binds only while the host takes under a tenth was not built, since four samples are too few to set that bound.

## In 0.7.0

Nothing in [the work on restarts](where-a-restart-goes.md) touches a new cluster's first seconds. One whole run of the job on four cores, on a machine with a load of 90, had a calm p99 of 5.41 s and held every other promise. So the check is still not binding.
