# The engine mends a straggler, so that nothing is left to review

Subject: Visits and recomputing. Status: current.

## The problem

In `day`, 1 position in 1,000 comes 12 to 30 s late, which is 800 a second at full scale. Each changes what the filter learns, so [each was reviewed](no-review-left-out.md) with 512 positions on either side.
That took 9.3 ms a straggler, or over seven cores, and 68% of devices had a dossier. The aim was 125 µs.

## Options

| Design | For | Against | Built |
|---|---|---|---|
| **Keep the device's state at a small gap, and judge the few positions since again** | Exact to the bit, and no alert of timely positions changes | Every small gap pays, and five in six never fill | Yes |
| Learn noise in arrears, or with a short memory | No state for each gap | Noise is not the only long memory: a standing average spans ten minutes. Arrears need a minute of positions for every device, and all the constants would have to be fitted again | No |
| Report decisions that are near their thresholds | Nothing is kept | The filter has dozens of thresholds, and one that flips moves its state by a step, so no bound on the difference holds | Only for lingers |

## How it works

A `Retrace` holds the device as it stood before the gap, and its positions for the next 40 s. When the straggler comes, two twins take those steps.
The first goes without it, and must end just as the device is. That one test stands in for a list of all that may have happened meanwhile, such as something presumed, a sweep or a new clock.
The second has the straggler, and gives up if our clock might have decided something in one of its silences. If it ends in the same zones and believes the same position, the device takes over its state.
So no alert is raised, and neither the believed position nor a pair's order goes back. A stay keeps the start that its enter was logged with.

Visits that differ between the twins go to the dossier as a `Mending`. The owner then only looks up their versions. Whatever the engine declines is a late position as before, so declining is always safe.
The reference model is told which stragglers were mended, and works out what comes of them by itself.

A stay with a moved start has its linger at another time, and a linger can change the time of a tentative exit. The engine reports each exit that is near its linger as a `CloseCall`, which starts a review only if the dossier has moved a start by that much.

## What each step gained

`experiments/ReviewCost.java` played 8,000 devices for 150 minutes and counted the last 50, which have 4,722 stragglers. The machine's load was 100 to 160 on 32 cores, so the counts are surer than the times.

| Step | Full reviews | The owner's CPU a straggler |
|---|---|---|
| Before | 5,968 | 9,285 µs, of which 1,100 was listing |
| Mend as the straggler comes, or not at all. That mends 97.6% | 187 | 521 µs |
| List only the dossiers that need something. Try again at later positions, and report close calls | 204 | 447 µs |
| A straggler that the order stage reports twice counts once, so that a later try can clear its dossier | 44 | 174 µs |
| A close call counts only if the start has moved by its slack | 34 | 148 µs |
| A retrace outlasts the filling of an earlier gap | 31 | 121 µs, at a load of about 25 |

Of the mended stragglers, 94% change no visit that the engine does not put right itself. The others take 0.45 ms each. Dossiers fell from 5,444 to 274, of which about 100 come of the run's end, when every device falls silent.

The engine pays too. Run side by side on the busy machine, `bench day --engine --scale 0.05 --duration 300s` went from 1.24 and 1.30 million positions a CPU-second to 1.13 and 1.17 million in its first pass, which is about 80 µs a straggler.
A profile of three passes gives the new code 6% of the engine, or 50 µs: 2.8% for the twins, 2.3% for adding steps, which is mostly three cache misses each, and 0.6% for saving the outset. A device with no recent gap runs no new code but near a linger.

**So a straggler costs 170 to 200 µs here, a fiftieth of before, and the aim of 125 µs is missed.** It was not measured on a quiet machine or at full scale. By arithmetic, about 220,000 retraces of 750 bytes are then alive. What to try next:

- Two thirds of the owner's part are the 31 full reviews. Some come of presumed alerts and not of stragglers, and a third only end a watch. A close call needs no watch.
- Steps could lie in one array whose places are lent out, as suspects do, and be read ahead.
- `LateVisits` still reads each mended straggler with a twin of its own. It could take the whole visits from the mending.

## Wrong guesses

- That twins which disagree would be in different zones. Of the first 342 failures 15 were, and 268 only had other suspects. One or two more positions settle that.
- That mending 97% would be enough. A review costs as much as some hundreds of mendings, so the last 1% is still most of the cost.
- That the remaining reports came from repeated positions. They were real stragglers, whose retrace had gone with the outage before theirs.
- That a review need not know of mendings. It finds what a long stay had unobserved before its window by a run without the late positions, and so took a mended gap off twice. The dossier now lists them.
  Six hours of `day` with 800 devices, as sent and in time, differed in the `unobserved_s` of 65 of 37,058 visits before mending, and then of one. A later try had made its dossier forget when the straggler came.

## What is left

A straggler with no `seq`, or whose counter skips by habit, is not mended: as it arrives, it cannot be told from a clock that was set back.
