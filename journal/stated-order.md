# The order that a sender states wins

Subject: Order and clocks. Status: current.

## The problem

The order stage searches for the likeliest way through held positions, and prices each step in whole usual intervals. Its generator, `Journey`, shared that assumption: no truck stood, hurried or batched.
`Workday` adds stops, held places, rates that change with motion, uneven intervals, batches in any order, coarse or no times, and repeats. It also checks dwell and silence.
Release 0.4.0 got 143 of its first 1,000 sound trips wrong.

## The decision

`StatedOrder` is asked before the search. The held runs keep their order if counter and clock are plain and one of these holds:

- No step needs more than 70 m/s or 5 m/s², given noise and times in whole seconds. With no `seq`, a step that is on the usual beat is exempt, since a jump there is a glitch.
- They came in that order, straight on from the last judged position.

The search remains for everything else.

| Step, each on top of the last | Wrong among those 1,000 |
|---|---|
| Release 0.4.0 | 143 |
| A believable stated order stands, and overlapping runs of one track are joined | 75 |
| Waits for senders of disorder and after a rest, and a first filter of strays | 35 |
| Repeats are looked up before the search, and a counter's rise is reckoned by positions | 22 |
| No position overtakes a held one, batches teach no habit, and coarse times show life | 2 |

The last step also stopped the test from asking a linger of trips that are too short for one. Those seeds were used for the work. On 20,000 unused ones, [86 are wrong](bugs/sound-trackers-still-misjudged.md).
`Journey` had 2 wrong among 10,000 trips from seed 30,000,000. That was not measured for 0.4.0.

## What failed

- One limit on acceleration let a slow car go out and back within two steps, which hid a second clock. Doubling back has a lower limit now.
- Sending every track with a glitch to the search let it move the glitch to where its place fitted. In a copy of the audit's traffic with a stall, 173 of 4,000 trips were wrong in 0.4.0, and 98 with the steps above. With the exemption for the beat, and the first copy preferred, none is.
- Joining runs that the search had just parted undid its work, so those stay apart.
- Leaving the runs behind the front out of account put off a sound counter's straggler, and lost a late visit in seed 1418 of `SimulationTest`. That is now done only where times alone show a gap.

Teaching the search how uneven a device is was not tried. It would still pick a better fit over a sound order.

## Costs

Up to 256 held positions are decoded again when a doubted batch settles. Repeats with no `seq` are looked up more often. Two new [waits](../docs/concepts/order.md#waits) delay alerts by 0.5 s and 3 s. Throughput was not measured.
