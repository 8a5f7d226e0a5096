# More than 256 held positions changed the alerts

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A backlog of 360 positions with no `seq` was sent twice, and each of its alerts was logged twice. After an outage of 150 s, half of 24 devices with `seq` and time got a false epoch or repeated alerts.
- **Cause:** Only 256 hashes are kept, and nothing else looked for a copy among held positions. The stated order was checked position by position, which was given up beyond 256, so the search ordered the runs by their places.
- **Fix:** `Copies.isHeld` looks in the held rows where hashes do not reach. The stated order is checked run by run, in `SoundPast.isFollowedBy`, and `Weave` joins what is left overlapping, at any size.
- **Cost:** Such a copy opens up to three blocks of 64 positions. One that is on the beat of a counted run opens none, as before.
- **Test:** `SoundOrderTest.aLongBacklogWithNoSeqIsSentTwice` and `anyNumberOfHeldPositionsKeepTheirOrder`.
- **Open:** The engine's tests pass, but the story on a real node does not. In one run on a busy machine, with a kill of 150 s and 24 devices that hop between zones, 3 had wrong alerts, 2 of them in a false epoch, and 4 were named. None had a transition twice. The cause has not been traced.
