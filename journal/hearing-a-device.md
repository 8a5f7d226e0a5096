# Hearing a device by its beat and its places

Subject: Order and clocks. Status: current.

## The problem

[Runs and holes](runs-and-holes.md) failed `DeafnessTest` on 30 to 55 of 10,000 seeds, where release 0.3.0 had failed about 4. Nothing in the model said that a device must be heard. That only followed from the costs, most of the time.

We traced 22 of the 30 seeds that fail with no replays. In 14, new positions lay between the ends of an earlier or held run, and were taken for copies for as long as that lasted. A second reboot to the factory date is enough for that.
The others were put in a hole, or were joined in the wrong order.

## The rule

`Hearing` goes by evidence that no counter or clock can spoil. It keeps the first five positions that come one by one and get nowhere. If they take up the beat of the last that did get somewhere, and each is a like stride further from its place,
they are the present and are judged as they came. A replay would have to begin at that moment and at that place, and lead away from it.

We did not let the five slide along. A replay of a truck that is parked where it is now, and then leaves, would pass.

These are the failures in each 10,000 seeds. The first five rows use the seeds that we mended by, from 1,000 on.

| After | No replays | All sent again | Retries on the way | While we lag |
|---|---|---|---|---|
| Nothing | 30 | 55 | 43 | |
| `Hearing` | 10 | 38 | 25 | |
| Like strides, no tie taken for a copy, no join across a leap, and no copy left waiting beside a stuck clock | 6 | 11 | 7 | |
| Positions in the front's turns are dear to put in a hole, and a leap in no time is no outage | | | | 30 |
| The beat by the wall clock | 0.5 | 0.5 | 0.5 | 5 |
| All, on 20,000 seeds that nothing was mended by (`-Dseed=1500000`) | 3.5 | 3.5 | 2.5 | 4 |

The last two rows show how much of the gain was fitted to its seeds. What was left is [a bug of its own](bugs/faults-in-quick-succession.md).

## Our own lag

An arrival is dated by the clock of its operator's waits, plus a lead that varies while we are behind. So it can go back. We thought of making it monotonic, but that would make a burst of positions that came apart, and we did not try it.
The beat, and runs with no time of their own, go by the wall clock instead. The second change alone took the failures while we lag from about 11 in 10,000 to 4.

## What failed

| Try | What happened |
|---|---|
| Ask only that the first of the five is near | The first row of a replay was the fifth, and its distance made any stride seem small |
| Never be sure of a hole for what comes in the front's turn | Ordinary stragglers waited and were misplaced, and three seeds of `SimulationTest` failed. It now costs more only where the hole does not fit plainly |
| Drop whatever may be a copy once a live front has moved on | Backlogs from a clock that was set back were lost. It now holds only while the front's clock sticks |
| Charge a run for cutting in before one that took the front's next turn | It mended none of the four seeds that it was meant for |
| Take any repeat of a late run's last time for a stuck clock | A late backlog that was sent again was judged again or out of order, in 9 of 40,000 journeys. The place has to differ |
| Hold what fits an old count if it is tied to a held run | It mended no journey of 20,000, and 14 trackers in 20,000 had a retry judged twice |

## Other faults that this turned up

- A straggler inside a held run whose counter skips was refused, since there was no time for the numbers beside it. It was then judged before that run, which became late.
- A new device's shuffled batch taught a habit of skipping whenever four of its positions came in rising order. That made positions late in 104 of 2,000 sound batches, and now in 1 of 30,000.
- A wild time just after a reboot had the counter given up. Trusting a young count that goes on took 20,000 journeys from 60 wrong to 55.
- A new count with the very next number hid its outage if the clock had stepped too. Asking our own clock took them to 51.

## The cost of placing

We guessed that placing all runs again after each release was what made the simulations slow. Keeping the places while runs are judged one after another changed nothing that we could measure: placing was 37% of the samples before, and 40% after.
The time goes into placing two dozen runs at each tick, for senders that garble every row. Such a row takes about 100 µs, and its operator is charged for that work.
A table of costs in place of two hash maps took it from 156 µs to 78 in one run and 112 in another, on a busy machine. An ordinary backlog is not placed at all, and still costs about twice what it did in 0.3.0.
