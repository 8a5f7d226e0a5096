# Late visits that ended at the gate got no alerts, or were not listed

- **Found by:** a model that tested 0.6.0 on a real node, and [the simulation](what-is-left-of-late-visits-at-an-edge.md). In each case a truck calls at a dock during an outage, is heard again just outside, and its backlog comes late.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a stop just inside, the visit never got alerts | The twin's average place lagged, and was still inside. Only visits in a margin were ended or set aside | `OpenEnds` takes every visit that the twin leaves open and the device has not entered. If the last position is inside too, the twin gets the few that followed | `OpenEndsTest.soItIsIfItHadStoppedJustInsideTheGate` |
| A truck that turned round and came back in lost the first visit's alerts | The turn was held as a possible glitch, and believed together with the next enter | `Tracker` pauses between two suspects of a device with an open end, and the backlog is read there | `OpenEndsTest.alsoIfItTurnsRoundBeyondTheMarginAndComesBackIn` |
| A noisy receiver's stay was logged as two | The device's margin lacked the backlog's noise | An open end keeps the twin's margin, which counts for five minutes after the gap | `SimulationTest.alsoIfItsReceiverIsVeryNoisy` |
| At 4 to 6 m outside, the visit was not listed for a day | The review's own run could not tell whether the truck had left, so the comparison ended within the stay | Where the engine has an open end too, the run's open visit is listed | `StayAtAnEdgeTest.itsVisitIsListedWhileItStands` |

- **Cost:** An open end takes four bytes more, under rules 7. A ruling on suspects cannot be taken up again, so the reading between two of them does not stop for credit, and is charged afterwards. That backlog has been read and paid for once before.
- **Not built:** Ending the visit as soon as suspects lie beyond the margin. A glitch would then log an exit that cannot be taken back. Keeping the finished alerts in the open end would spare the second reading, but is one more place that erasures must reach.
- **Wrong guess:** That the twin's margin was needed only for the margin itself. The test for having parked outside then ended the wait by the device's own, as seed 21,937 of 3,000 new ones showed against the model.
- **Not tuned:** The five minutes. With no end, a receiver that has become good again would keep a parked truck's alerts back for a day.
