# A feed that is timed by its polls hid speeding of under a third

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A bus with a fix every 30 s, polled every 20 s, drove 10 km at 17 m/s under a limit of 13.9, and raised no `speeding`.
- **Cause:** Its steps come as a repeat, one that counts as three quarters of its speed, and one that counts in full. So no two in a row are too fast. [Each bound holds by itself](../speeds-and-steps-that-mislead.md), but the whole way shows more.
- **Fix:** While a repeat matters, each episode keeps a `Stretch`: the way since a poll that still had an earlier place. Its error is one poll, however long it is. It starts again whenever that leaves it further ahead of a vehicle at the limit, so slow miles excuse nothing. A step counts as no longer than the one before, so one jump adds nothing. For fixes every 3 to 100 s, 15 m/s is now caught in every phase, and 13 in none.
- **Wrong guesses:** Taking the noise off each step, as for a step alone, still hid 18 m/s at a fix every 3 s. Noise lengthens a way only at right angles.
- **Found on the way:** With a fix every 45 s and a poll every 20 s, 13 m/s raised a false alert. The step after a repeat was measured from the place's first report, but that can itself be a poll old. It now gets that time too, which the stretch makes up for.
- **What cannot be decided:** A feed whose fixes outpace its polls repeats nothing. With a fix every 12 s and a poll every 20 s, 12 m/s gives steps of 14.4, 14.4 and 7.2, as a vehicle may really drive. They are believed, by law 1.
- **Test:** `SpeedingTest`, from `aPollsTimeIsNotThatOfItsFix` on.
