# A device's first position came late, and was taken for a restart of its counter
- **Found by:** the runs of the main number, by a model. Three seeds of nine had one alert of 12 to 51 s.
- **How it showed:** [LongHolds](../experiments/LongHolds.java) found the device of seed 7206. Its `seq` 1 came 29 s late, and 7 was lost. The engine judged 1 after 6 as a new count, and then gave the "outage" from 1 to 8 its minute. So the alert was also wrong: it had `epoch` 1.
- **Cause:** a position that keeps step up to the first judged one is known for a straggler. But the row keeps that first time only to the second, and 4.364 s is no step of 5 s. So it stayed held, and once the truck drove off, the search by places found it a better neighbour of 6. A loss between it and the first judged one, or a hole after that, had the same effect.
- **Fix:** the test allows for the lost fraction of a second, for up to three missing positions, and for later holes.
- **Wrong guesses:** that a small gap had been given an outage's wait, so I first played 10,000 unlucky devices with no zones and looked at their waits. There was none over 10 s, since that filter wanted three mishaps within five positions. Then I blamed `LiveOrder`, which only follows leaps of half an hour.
- **Cost:** None known. Why 0.5.0 placed this device rightly was not traced.
- **Test:** `StragglerTest.norDoesItWhenTheTruckSetsOffJustAfter` has that device, and `aFirstPositionThatComesLateBeginsNoNewCount` tries each second of arrival.
