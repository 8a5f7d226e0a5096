# The engine and the reference model differed on late visits, bays and positions with no fix
- **Found by:** `SimulationTest`, run on new seeds by a model.
- **How it showed:** first at about 1 seed in 700, on a late visit that [ends in the margin](rules-late-visit-ends-in-margin.md). With [runs and holes](../runs-and-holes.md) it was 72 seeds of 4,000.
- **Cause and fix:** each difference was decided from the manual. What sorted them quickly was a trace of the first position that the two took in another order, or at another second.

  | Seed | Wrong side | What happened | The rule now |
  |---|---|---|---|
  | 2431 | Engine | It [dropped a visit](late-visit-dropped-while-undecided.md) | The visit waits |
  | 300753 | Engine | A late visit waited for a stop among bays. An edit ended the stop, and nothing looked at the visit again | It is taken up after any presumption |
  | 303450 | Engine | A bay that had been deleted and drawn again was no rival at the next position, so its neighbour was entered without the wait | A pin counts only while it is ahead of the position |
  | 1060, 403505 | Engine | A wild time and a position with no fix made a run of two, which was believed. Held runs were then judged out of order | Only positions with a time bear one out |
  | 1361, 402625 | Engine | A late position with no fix was held for an hour, and then split another backlog or began an epoch | It goes where its number says, and never needs a restart |
  | 400887, 403954 | Engine | One with no fix gave part of an outage a small gap's wait | It opens and fills gaps by its number |
  | 450851 | Engine | Positions that came very late, from just before a last one with no fix, began an epoch | They lie in its run |
  | 411277 | Engine | One with no fix, while held, made a sound counter seem to skip | It teaches nothing |
  | 1158 | Engine | Just after a wrap, every small gap had room for a restart, and waited 60 s | Not if its numbers account for its time |
  | 402172 | Engine | Positions that were late at a wrap joined the outage before | That gap is a place for them, remembered or not |
  | 401969, 402950 | Engine | Part of a late backlog kept its lag by chance and was held as live, until the device was back in the zone | What leads up to a known late run is late |
  | 440429 | Engine | A wild time before a wrap with one position lost seemed a restart, and was never judged | A wrap with a small gap stands whatever the times |
  | 408916 | Engine | With many runs held, late ones counted as filling the open gap | They are left out of the line |
  | 403856 | Engine | A held position no longer ended a silence | It does, as in 0.3.0 |
  | 1630, 3284 | Model | It did not read a backlog again after an enter had lapsed, and took back its belief in a last position | As the engine |
  | 1354 | Model | It logged a crossing for a step that a late visit had explained | As the engine |
  | 1188, 403517, 407013 | Model | It went by the true time of a position that was sent with no fix, or a wild time | It knows only what was sent |
  | 403615, 407831, 421551 | Model | It put off a reading that had no visit in a margin, rounded a deadline up past an edit's date, and kept a habit of skipping too long | As the engine |
  | None | Both | A position that was held as a possible glitch when an outage began was left out of the late reading, so the enter was one position late. A test written by hand showed it | The `Outset` keeps it |

- **Wrong guesses:** that all had one cause, and that 300753 came from the starts of open stays. The first rule for dropping a stale position with no fix also dropped one that was far ahead in a backlog.
- **What is left:** each round of fresh seeds showed fewer: 72 of 4,000, then 13 of 5,000, 3, 2 and 4 of 4,000, and 1 and 2 of 3,000. So expect about one more in 2,000. Seed 430361 still differs, and the contract allows both answers. Its first positions are 1, 3, 5 and 7, so the engine takes the counter to go by twos and waits for no 6. The model waits 3 s.
- **Cost:** a few comparisons for each held position. Ordinary ones meet none of this.
- **Test:** `SimulationTest` has named tests on most of the engine's seeds, each of which differed before its fix.

## After order came to be decided by places

Seeds 600,000 to 611,999 gave 23 differences, which is four times the rate above. Scoring [the whole way](../deciding-at-a-batchs-end.md) had made the engine worse here, unnoticed.

| Seed | Wrong side | What happened | The rule now |
|---|---|---|---|
| 600522 and 13 more | Engine | A held wild time whose place was noisy was not bridged. It paid for a step of the clock, and sound runs were put behind it for nothing, to save a detour round a glitch. Up to 80 positions were late or out of order | `WildTimes` dates one whose number and arrival agree |
| 601658, 607312 | Engine | The front ended in a wild time and a position with no fix. An outage across a wrap then got 3 s, and an old backlog seemed to fill the open gap | A held run that keeps the rhythm shows it up too |
| 603936, 630892, 642667 | Engine | A slow backlog that went on after its device's last position was taken for the present | Not if it is newest first, or lies in a hole by both number and time |
| 601931 | Both | An edit of one zone settled every pinned pair at a suspect, so another zone never met that position and its exit was late | The edit waits for the filter, unless the suspects leave those pairs alone |
| 665831, 664741 | Both | Two gaps lay on either side of a suspect. The second's twin began before the first, and logged its crossing again | The twin is told of those late visits |
| 687112 | Engine | A new position had the 32-bit hash of one of the last 256, and was dropped as a copy | 64 bits, which is up to 1 kB more for a device that waits |
| 701801 | Model | It forgot a small gap whose visit still awaited a verdict | As the engine. Changing the engine instead broke two seeds in 5,000 |
| 720564, 720832, 760944 | Engine | Five retries in a silence were heard as the present | Not if counter and clock go back together twice, or once if all may be copies |
| 720056, 720184, 724747 | Engine | A straggler and the next of a backlog seemed to keep a beat, and were put in their order of arrival | No procession has a run that lies in a hole |
| 605952 | Engine | Two glitches in a shuffled backlog were put out of order, although counter and clock agreed | Such runs are not parted |
| 741905 | Engine | The position that filled a gap counted as unheard, and was judged again with four retries | Not if any judged run has it |
| 611372 | Model | It counted a mended stay's unobserved time afresh where the engine leaves that to the record | It is told which stays those are |
| 600564, 627913 | Model | Its twin logged a crossing that a late visit had explained, and a stop began under a stale revision | As the engine |
| 608537, 666297, 640108, 688597, 430361 | Model | Its wait differed on a wild time, after one, after a position with no fix, and for a counter that goes by twos | As the engine |

The wrong guess was that any position with no fix which shows our time ends the wait on a wild one. That holds only where the leap has no room for a new count, and it broke four seeds in 5,000.
The first `WildTimes` could date a position to before the front, where it was wild again, for ever. Only `HandOverTest` met that.

Rounds of fresh seeds, each after the fixes for the last, gave 6 of 5,000, 4 of 10,000 and 2 of 10,000. Hearing a tracker by its beat then made it 11 of 5,000, and the fixes for those 1 of 4,000.

The next 3,000 gave three, and three more of them differed after the search for the likeliest way came in. The last five were these.

| Seed | Wrong side | What happened | The rule now |
|---|---|---|---|
| 760112 | Model | A position with no fix opened an outage. The next showed its span to be under 20 s, but the model waited on | 3 s, as the manual says |
| 761602 | Engine | A retry of a wild time came at the beat and led a procession, which turned a small gap into an outage | There is no procession if all is plain but for one possible retry |
| 760516, 761165 | Engine | The last position of a wait had a wild time, so a slow backlog was searched and two of its positions moved, although counter and clock agreed | A wild time starts no search if its number and its arrival put it in the same place |
| 760841 | Engine | A whole late backlog with a jump at its edge did not seem whole. It was read 60 s later, when the device had been back in two of its zones | Places do not count where counter and clock are in step |

The wrong guesses were a guard in `Placement.mayGo` for 761602, and `Timeline.takeNext` for 760516. That one seemed to be in order only because the trace printed a range by its two ends.

Two of seeds 780,000 to 781,499 differed after that.

| Seed | Wrong side | What happened | The rule now |
|---|---|---|---|
| 780165 | Engine | As in 760841, but the backlog began with no fix. Its step was counted by the clock and not by the counter, so the two seemed out of step | Both are counted between the positions that have a time |
| 780826 | Engine | Among 39 legs, the beam skipped position 157 and took it last. That chained 156 to 158, so no order had room for 157, and 42 positions were let go as late | After the search, each single position that is left out, or reached by no short step, moves to where the whole way costs least |

The wrong guess for 780826 was that 156 and 157 had the very same place. `JourneyTest`'s seeds 1 to 4,000 gave 1, 2 and 3 wrong in its three variants, both before and after.
None of those 1,500 seeds differs now, nor any of 1,000 to 1,499. No fresh round was run, and each earlier one found a few, so expect more.

Seed 1021 with zone limits gave another `silent` after a split. A forced sweep came back each second for a device that was held up, and set the timers of others too.
So one of those met a shortened limit sooner if it shared that device's shard. The retry now leaves alone the timers of those that are held up or have been heard since. The second alone did not fix that seed.
It can still set that of a silent device, so just when a shortened limit begins to count for such a one may depend on others.

Seeds 1,000 to 1,499 of all simulations take 24 CPU-minutes with `-Dquick`, and none of them loops. Stack samples of those with nonsense and extreme values were mostly in `Placement` and `Tangle`.

`CompactionSimulationTest` differed on 6 of seeds 1,000 to 1,599, and the test was wrong each time. In four, as in 974, a chain of waits outlasted its horizon of 450 s, which it now checks.
In 1408 a compaction ended an old `Retrace`, so the next gap got a new one and its straggler was mended rather than reviewed. In 1023 a late visit waited for a silent device's undecided stop, which the compaction decided.
