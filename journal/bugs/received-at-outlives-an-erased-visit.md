# Positions with only `received_at` outlived their erased visit

- **Found by:** a model that tested the clients. 0.6.0 has it.
- **How it showed:** Last week's file had `seq` and `received_at`, and no `time`. Its visit was listed at the moment of sending. Erasing that hour took the visit and its alerts and said `done`, but all 25 positions stayed.
- **Cause:** Such a row has two dates. The engine goes by its entry, and the store by `received_at`. An erasure by the store's date already reached the alerts, through its echoes. Nothing led the other way.
- **Fix:** `Erased.Logged.coversRow` takes a live row with no `time` if either date is in the period. Reads, the rewriting of files and rescued rows all ask it. The erasure's note says whether it was logged under rules 7, so an earlier erasure hides no more than it took out of the files.
- **Wrong guesses:** Making this depend on the row's rules needs no new field, but would have left out every row that 0.6.0 stored. Dating the visit by `received_at` would remove the second date, but changes what the engine decides, and does nothing for stored rows.
- **Cost:** A few bytes for each erasure. A file that was sent at once has one moment, so erasing that takes all of the device's untimed rows in it, as it does their visits.
- **Test:** `ErasuresTest.thePeriodOfAVisitTakesItsPositionsWhateverTheirReceivedAt`.
