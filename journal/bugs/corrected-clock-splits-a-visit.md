# A clock that was set right split a visit, or lengthened it
- **Found by:** `IndifferenceTest`, run on new seeds by a model.
- **How it showed:** at seed 30863, a clock that was 2 minutes slow until an outage ended gave two visits to a dock, and a right clock gave one. 12 seeds in 30,000 did so. A story written for it showed a second fault: a clock that was set forward by an hour in a dock added that hour to the dwell, and fired a linger.
- **Cause:** the step to the right time was taken for a sleep, and a device that wakes is believed at once, even at a glitch. In one of the 12, the glitch was the second position after the outage. The outage's mean velocity was taken for the truck's present one, so that standing still seemed as impossible as the glitch.
- **Fix:** under rules V3, for a leap to our time by a device that had never shown it and was reporting at its own pace. If we heard it just before, it has a new clock, and its episodes keep their dwell. After an outage it may have slept, so the time stands, but a jump is held as any other. After any silence, the velocity counts as unknown when a jump is weighed.
- **Wrong guesses:** holding a jump after every leap. Each sleep in a recording is a leap, so a file would then give other alerts than the same positions live.
- **Cost:** none in the scores of `day` and `rough`.
- **Test:** `IndifferenceTest.norIfItsFirstRightTimeComesWithAGlitch`, `norIfTheOutageSeemsFasterAndAGlitchFollowsIt` and `WrongClockTest.aSlowClockThatIsSetRightAddsNoDwellAndHidesNoGlitch`, which fail without the fixes.
