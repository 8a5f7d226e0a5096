# The upgrade splits an OsmAnd device whose id is a phone number
- **Found by:** the tester of the ways in, a model.
- **How it showed:** Release 0.2.0 saved `id=+48600100200` as `48600100200`. After the upgrade it was a new device with a blank in front, and the old visit never ended. `id=a;;timestamp=...` likewise became `a;`.
- **Cause:** [Ids are no longer trimmed](inputs-device-id-changed.md), and a bare plus in a query is a blank.
- **Fix:** Bare pluses at either end of an OsmAnd id, and bare semicolons at its end, are left out. Escaped ones, and `%20`, are kept.
- **Wrong guesses:** None.
- **Cost:** A padded id in JSON, such as `"van-7   "`, still goes on as a new device, as the changelog says. A program's ids are exact, and asking the cluster for the trimmed one would make a message's device depend on which shards answer.
- **Tried:** A reader that takes the trimmed id if that device is known and the padded one is not. It joins the upgraded device up. But it also merges two true devices `"van"` and `"van "` if the first reports first, and keeps them apart otherwise, and it does nothing for a device that 0.3.0 or 0.4.0 has already split. Nothing stored can tell the cases apart: a node of 0.2.0 that got `"van"` for one operator and `"van  "` for another exported the same row for both. Merging two trucks gives false alerts to both, where a split costs one open visit, so it was not kept.
- **No longer silent:** The two stay apart, and a node that reads a padded id asks, off the path of the request, whether the trimmed one is a device. If so, it says that on the operator's list of malformed messages, once an hour until one of the two is retired.
- **Test:** `OsmAndQueryTest.aBarePlusAtEitherEndIsNoPartOfAnId` and `aSemicolonOutsideAnIdJoinsParameters`, which fail without the fix. `MisreadTest.aPaddedIdIsKeptApartAndNotedSinceItMayBeAnOldDeviceOrASecondOne` and `MistakesIT.anIdThatIsAnothersWithBlanksIsSavedApartAndNamed` cover the rest.
