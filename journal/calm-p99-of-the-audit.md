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
