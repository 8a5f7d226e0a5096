# One device's many job zones hold up other operators

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** A truck with 300,000 job zones uploaded 100,000 positions, and another operator's alerts took 10 s.
- **Cause:** Each position was compared with the bounds of all its device's job zones, and the meter was not charged.
- **Fix:** `JobBoxes` finds them by place. A position that still meets over 256 is charged for them. Only revisions that are not over for the device count, since replicas' lists differ in the others.
- **Wrong guesses:** A price by the number of zones that ever named the device would have slowed every truck that has years of finished jobs.
- **Cost:** A device that stands in a schedule of thousands of states is judged more slowly.
- **Test:** `JobLoadTest.aPositionIsNotComparedWithJobsThatAreFarAway` and `aTruckThatStandsInALongScheduleIsChargedForIt`. The script's slowest alert then took 0.7 s.
