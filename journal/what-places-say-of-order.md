# What places say of order

Subject: Order and clocks. Status: current.

## The problem

[Runs and holes](runs-and-holes.md) left 436 of 20,000 trips wrong, and hoped that they could not be decided. A model that had not written the order stage sorted them. The hope was wrong.
There were two causes. A join that is made as a position arrives cannot be undone, and lying between a run's ends was taken as proof of being a copy.

| Kind | Before | What tells the stories apart |
|---|---|---|
| With no `seq`, two clocks' times overlap | 179 | The places, which are many steps apart |
| One wild time, mostly beside a restart | 80 | It has the very number that is missing, at the next place |
| A counter that goes by tens, and a small step of the clock | 73 | The counter. Only times had been asked how many positions it passed over |
| A new count lies within an old one by both numbers and times | 38 | The old count had that number at another time |
| A clock steps on at the edge of a late backlog | 32 | Our own clock, which saw no such time pass |
| A late backlog is put after the present | 15 | It joins both ends of the hole |
| Others | 19 | |

## Each change

Each row has those above it. The seeds are those 20,000, so these figures flatter. The straight road has 60 m between positions. The streets have turns, speeds of 2 to 25 m/s and 3 m of noise.

| Change | Straight | Streets |
|---|---|---|
| None | 436 | |
| Learn a counter's stride from eight equal steps | 357 | |
| See no outage in a step that our clock did not see | 323 | |
| A copy must keep the beat of an even run | 312 | 314 |
| The next number at the next place is no copy (`Trail`) | 252 | 272 |
| Join nothing across a break in the trail, let a doubtful batch end, and chain overlapping runs afresh by distance (`Tangle`) | 100 | 133 |
| Remember an outage that a step hid and a wild time that was bridged, and the retreats below | 69 | 102 |

These 20,000 had not been used to mend anything (`-Dseed=7000001`). On the streets, 13 of those that are wrong had been right before.

| Variant | Before | Now |
|---|---|---|
| Straight | 466 | 96 |
| Streets | 457 | 118 |
| Streets, with our waits up to 3 s behind the senders | 453 | 119 |

## What failed

| Try | What happened |
|---|---|
| A cost that grows with the logarithm of the distance | No gain on the straight road, and 298 for 129 on the streets. A run's ends understate the stride of one that winds |
| Keep the length of each run's way | 93 for 106 on the streets, for a distance worked out with each held position. Not kept |
| Let the next place make up for a whole step of the clock | Six fewer wrong, but a truck with a sound clock that drove in a circle had its counts swapped. `SimulationTest` caught it. A step must cost more than any gap |
| With no `seq`, believe a run that leads to a new one | A round trip that was sent again was judged twice |
| Put a lone position wherever the trail has room for it | 61 for 63 on the straight road, and 106 for 97 on the streets |
| Part runs at any break in the trail | Trips written by hand jump about, and had to wait. Only a jump at over 30 m/s parts them now |

The first generator's road was too kind to anything that uses places. Two of these tries were found out only by the streets.

## The tail

The next tries used those seeds. Each row has the kept ones above it.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 96 | 118 | |
| Keep a new clock's first few positions through the outage after them | 78 | 99 | Yes |
| Tie lone positions by any ordinary step | 74 | 94 | Yes |
| A backlog passes nothing that came with it | 71 | 91 | Yes |
| What came with a run that surely fits a hole goes with it | 63 | 84 | Yes |
| Measure reach by our clock where the device's went back | 61 | 83 | Yes |
| Hold what fits an old count while a new one is pending | 63 | 86 | No |
| Doubt by its distance that a position lies in a held run | 64 | 118 | No |
| Follow a new clock that drives on from the front, across a lost position | 54 | 80 | Yes |
| Merge the hearing of deaf devices | 56 | 82 | |

From here on only trips with no `seq` or a stuck one were counted, which are a quarter of all.

| Try | Straight | Streets | Kept |
|---|---|---|---|
| None | 21 | 43 | |
| Join the nearer of the front and a held run | 21 | 40 | Yes |
| A run that is over a step from the front waits for its batch | 17 | 36 | Yes |
| Swap the ends of two crossed steps | 17 | 33 | Yes |
| Twice as many seeds, and another merge | 44 | 89 | |
| Time a backlog by its last arrival | 43 | 86 | Yes |
| Prefer steps between positions that were sent together | 44 | 83 | Yes |
| Keep late runs apart that share times | 43 | 83 | No |
| Choose among held runs by distance, or prefer any nearer one in a batch | 43 | 83 | No |
| A live position that a backlog reaches by time, from afar, waits for its end | 39 | 78 | Yes |
| Mix no copy of a judged position into a new clock's run | 37 | 77 | Yes |
| A wild time before all others takes no later position with it | 34 | 74 | Yes |

On 20,000 seeds that were used for nothing else (`-Dseed=11000001`), 56 trips are wrong on the straight road, 82 on the streets, and 80 with our waits behind. One has a sound clock.

## No search for twins

We meant to prove each remaining trip undecidable, by finding a second story with the same input. On the straight road there can be none: the truck only goes east, so the places alone give the order.
Only a deadline could excuse a trip, and in those that we traced the evidence had come by then. So [those that are left](bugs/two-faults-in-one-outage.md) stay a bug, and the test keeps a rate.

A truck that stands leaves no trail, and gains nothing from `Trail` or `Tangle`. No generator has such a truck, since its positions could not be told apart by their zones.
