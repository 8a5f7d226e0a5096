# Open: a reboot in an outage of under a minute reverses the state
- **Found by:** the tester of clients' records, a model. 0.2.0 does the same.
- **How it showed:** a tracker was heard up to 13 and rebooted in an outage of 38 s. Its first live position was the new count's 14. The backlog was judged after it, and gave two visits that never were.
- **Cause:** [the fix for longer outages](record2-reboot-in-outage-live-first.md) was shut out twice. `Timeline.takeNext` let any step of up to a minute take the short way, so no outage was remembered. And `Counters.takesOverrun` left alone every position within a minute of our clock.
- **Fix:** in part. Under rules V3, a silence of 20 s or more with time for a new count is remembered. A position that shows our time is its backlog if it keeps the old count's rhythm. Of 2,000 seeded trips with one reboot, most of them aimed at this, 15 have a position judged out of order. Those outages last under 20 s, and are small gaps.
- **Wrong guesses:** that the second cause was the only one. And rhythm alone took a retry for backlog, from a fast clock that was set right by the length of the silence.
- **Cost:** such a silence is remembered for a day, at about a kilobyte. It must be long for the device's count, so at one position a second only the first hundred or so of a count can have one. The tester of this fix, a model, showed that the visits of such a backlog come `late`, 61 s after it, where 0.2.0 logged them at once.
- **Test:** `RebootTest.norIfTheOutageLastedUnderAMinute`, which fails without the fix, and `butAFastClockThatIsSetRightByTheLengthOfASilenceIsHeard`. `norIfItWasOnlyASmallGap` is marked as a known bug.
