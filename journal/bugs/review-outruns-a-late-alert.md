# A review added a visit just before the engine logged it as late
- **Found by:** `ComingBackIT.afterALongerFreezeTheyComeLateAndCorrectTheVisits`, before either cause was released.
- **How it showed:** After a node's long freeze, 15 vans had their visits and no alerts. A second later they had 30 visits, until the next review removed the doubles.
- **Cause:** Two changes met. The rule that a sound clock orders uploads held a straggler without showing a wait. And reviews no longer waited for every late backlog. The hold lasts half a second on the operator's clock, which stands almost still after a freeze.
- **Fix:** The hold shows as `late_backlog`. A review waits, for a minute at most, while the engine awaits a backlog and still holds positions.
- **Wrong guesses:** That showing the wait was enough, since a review leaves out the new visits that the engine may yet log. It did not leave these out, and I have not found why.
- **Test:** That one, and `EarlierTripTest.aDeviceShowsAWaitUntilTheLateAlertsOfItsRecordingAreLogged`. Both fail without the fix.
