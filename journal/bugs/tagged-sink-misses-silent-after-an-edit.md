# A sink with a tag misses the `silent` that a newly tagged zone raises

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** One edit gave a yard a tag and `silent_after_s`. The `silent` of a trailer in it, and its `resumed`, never reached the sink for that tag.
- **Cause:** `Vigil` took the limit from the revision in force, and named the one that the device had last met.
- **Fix:** It names the one in force, unless that has ended the zone for the device.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `VigilTest.aSilenceNamesTheRevisionWhoseLimitRaisedIt`. In the script both sinks then got both alerts.
