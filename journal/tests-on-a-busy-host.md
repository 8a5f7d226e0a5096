# Tests on a busy host

Subject: Tests. Status: current.

## Problem

CI had twice failed on one test that had passed on the same commit before. It draws new seeds, and its host takes up to half of each core. Both failures were bugs of the product, so the aim was to find the next ones first.

## Ways to look

All ran on six cores, two to four jobs at a time.

| Way | What it found |
|---|---|
| CI's own jobs, again and again | [The late sweep](bugs/stalled-shard-sweeps-an-hour-late.md), in one run of `cli` in three. One audit that broke its promises, which is traced below |
| The same, with all of a job's processes stopped for 0.2 to 0.8 s after every 1 to 4 s | Two tests that count wall time where the product does not |
| The classes that draw a new seed, many times in one JVM | Nothing. `ShortWayTest`, which was thought the likeliest to fail, passed on 186 new seeds |
| Reading the tests that are new since 0.5.0 | Ranges of ports that overlapped |

Stopping the processes is the cheapest of these. One test that never failed beside other work failed 11 times in 12 with it.

## What was changed

| Where | The fault | Now |
|---|---|---|
| Ports | The peers' range had been widened to 8,000 to 15,000. It then covered those of the server's tests and of the audit, which claimed nothing. So either could take the port of a peer that was down, and two audits could take one block. No run is known to have failed by it | The server's tests claim ports as the peers do. The audit has a range of its own, and claims its block |
| `RaftGroupTest.votersThatHaveStoppedStandingAreRestarted` | It gave a group 30 s. A node restarts a stalled voter after 15 s times the stretch of its election time-out, which was up to 5.3 while its threads ran late. With no strain the group needs 18 s | The 30 s are multiplied by the largest stretch that either stalled replica has had, so they are the same with no strain. It passes with stops, and fails if the product waits 31 s. A first version counted the restarted replicas too, and a second reader saw that failed elections would then have raised the limit |

## What was left

`ShardsTest.noDeviceFallsSilentWhileALimitRefusesIt` failed once with stops. It allows two minutes for silent alerts that are held back for a while after a refusal. Each freeze of over 0.6 s makes waits stand, which probably used up the margin.
That needs freezes all through those minutes, so its limit was left alone.

### An audit on overloaded cores

The job `stories` has eight cores to itself in CI. Here it shared six with two other jobs, and one device's backlog and one story's missing position came too late, within the same three seconds.

| Guess | Evidence |
|---|---|
| The cluster held three requests for 2.3 s, and did not count that as its delay | The audit's record says so. But a shard's log has the rows of each within 0.13 s of its sending, and none of them after the hand-over that seemed to hold them up. Nor was a slow edit reported, on any node |
| The audit's own process stood still | It recorded no answer of any kind for half a second, and few in the second before. It takes the time under the lock of its record's file. This fits all the evidence, but is not proven |

The logs of the two devices' own shards had been trimmed. The story `backlog_shuffled_and_repeated` also relies on its own pace, since what is left of a gap between two positions of a backlog [waits only 3 s](../docs/internals/clocks.md). Up to eight of its requests must fit in that time.
