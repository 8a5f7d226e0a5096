# What is left of late visits at an edge

[A late visit that ends in a margin waits for its device](../late-visits-that-end-in-a-margin.md). That rule removed 21 of 22 false exits in 700 stories, and left three cases open. They are [fixed](late-visits-at-the-gate.md) in 0.7.0.

| Case | How often | Cause | Test |
|---|---|---|---|
| A stay is still logged as two visits, which a review joins | 1 story in 700 | The device's own filter lacks the backlog, and so has a narrower margin than the twin | `SimulationTest.alsoIfItsReceiverIsVeryNoisy` |
| A late visit gets no alerts, and a review adds it | 3 of 1,606 late visits, in seeds 934, 1,154 and 1,204 | The device goes back in before it is seen to have left | None |
| A visit is neither logged nor listed while its truck stands 4 to 6 m outside and keeps reporting | Whenever that follows a late backlog | The alerts wait for the truck to leave, and the review waits for its own engine to decide. Both are right once it moves, or after a day | `StayAtAnEdgeTest.alsoIfItStandsTooFarOutToTellWhetherItHasLeft` |

The second and third are the rule's price: release 0.5.0 logged those visits at once. We kept the rule, since a false exit and enter cannot be taken back, and it prevents seven of those for each visit that loses its alerts.

`StayAtAnEdgeTest` first stood its van 4 m outside, failed, and was moved to 1 m, which hid the third case. It now plays 1 m and 5 m.
