# A time that leaps: silence or nonsense?

Subject: Order and clocks. Status: current.

## The problem

A live device's wild time is refuted by our clock. A recording has no such witness, so the first rule was a threshold: a step of up to 366 days
was believed, and a longer one estimated. Both sides of it gave wrong answers. One time a month ahead fired a linger, which cannot be taken back, and
moved `replay`'s clock for every device. A real silence of two years got an exit five seconds after it began. A real Traccar server showed a third:
a cold start's 1980 became the time base, and the next two real times were estimated from it.

No threshold can be right, since the two cases are the same position. They differ in the next one.

## Options

| Option | Verdict |
|---|---|
| Judge at once, and put off only the linger | An exit at the leap keeps a dwell of 30 days |
| Hold it among the filter's suspects | Strict mode has none, and a time-out would mark ordinary alerts `presumed` |
| **Hold it before the filter, until the next position or a short wait** | Chosen. A leap that proves real gives the same alert as if it had not been held, `decided_seq` too, so only latency depends on whether our clock saw the time pass |

That makes a low threshold affordable: a minute beyond three usual intervals. A device with under five positions has no rhythm, and
hand-written trips take any steps, so there it is 20 h.

## What was wrong on the way

- **`replay` vouched for a time by that same time.** Its clock is made of the rows, so it is now evidence only with `received_at`.
- **Three seconds is too short for a live device.** Its next position is an interval away. It gets three intervals; a recording's rows follow at once.
- **Any older row disproved a leap of the file's clock.** But a live position followed by its backlog looks the same, and a clock that jumped later would end the outage's wait.
  Only the same device's higher `seq`, or a difference of 20 h, counts.
- **A repeat of a wild position, after the counter had wrapped,** passed for a new one: its two hours made a jump of 65,000 plausible. The reference model found it at seed 43.

## What stays undecidable

A wild time in a device's last row has no next position. It is believed up to 366 days, as are two wild times in a row that agree.
Over 20 h it now fires no linger, and does not move a file's clock. Estimating it too was rejected: a tracker that is plugged in after a month and sends one
position would get an exit five seconds after it fell silent. Believed, its exit at least says that the month was unobserved.

## A restart below a newest-first backlog

The old count stops at 8, the new one reaches 20 unheard, and the backlog comes 20, 19, and so on. At 9 the gap is whole, and 8 to 1 then look
stale. The only sign is that 9 was taken long after 8. Waiting an outage's 60 s on that sign would delay every device that slept before an outage, so the wait
follows the backlog's own pace, and only where the step had room for half the count.
