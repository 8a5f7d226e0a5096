# More than 256 held positions changed the alerts

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A backlog of 360 positions with no `seq` was sent twice, and each of its alerts was logged twice. After an outage of 150 s, half of 24 devices with `seq` and time got a false epoch or repeated alerts.
- **Cause:** Only 256 hashes are kept, and nothing else looked for a copy among held positions. The stated order was checked position by position, which was given up beyond 256, so the search ordered the runs by their places.
- **Fix:** `Copies.isHeld` looks in the held rows where hashes do not reach. The stated order is checked run by run, in `SoundPast.isFollowedBy`, and `Weave` joins what is left overlapping, at any size.
- **Cost:** Such a copy opens up to three blocks of 64 positions. One that is on the beat of a counted run opens none, as before.
- **Test:** `SoundOrderTest.aLongBacklogWithNoSeqIsSentTwice` and `anyNumberOfHeldPositionsKeepTheirOrder`.
- **What that missed:** On a real node 3 of 24 devices were still wrong, and on a lone shard 18 of 200. The first test had left 0.7 s between the requests, and there were two more causes. A copy of the first or last position of a held run was not looked for, so it was held or judged a second time and passed for a counter that goes back. And copies of judged positions that waited for a look-up sent the sound runs ahead of them to the search, which ordered those by their places.
- **Second fix:** `Copies.isHeld` also looks at the ends of a counted run. `SoundPast.besideCopies` keeps the stated order of what lies ahead, whatever such copies prove to be. The first change alone left 5 of 400 devices wrong, and both leave none of 1,000, nor of 200 with an outage of eleven minutes. `SoundOrderTest.alsoIfTheirSharesAreSentAgainAtOnce` fails without either.
