# The console went on showing erased alerts
- **Found by:** a tester of the console, a model, in Chromium.
- **How it showed:** They stayed in the list of every open tab, and Back brought an opened one back after a reload.
- **Cause:** The page never learned of an erasure, and the tab stores opened alerts.
- **Fix:** The page asks `GET /v1/erasures/count` at its start and every 2 s. At a change it forgets stored alerts, closes an open one and reads the list again.
- **Wrong guesses:** None. The list of erasures would not do, since it names devices and needs the `manage` scope.
- **Cost:** One small request every 2 s. Any erasure closes an open alert, also one of another device. A hidden tab notices when it is shown again.
- **Test:** `ConsoleIT.aViewerWhoMayOnlyReadLosesErasedAlerts` and `backDoesNotBringAnErasedAlertBack`.
