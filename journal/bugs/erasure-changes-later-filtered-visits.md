# An erasure changes later visits behind the track filter

- **Found by:** the developer of the erasure, a model, with the twin test.
- **How it showed:** Of 5,000 trips, all 3,750 of a strict operator equalled their twins. In 22 of the other 1,250, a visit over two minutes from the period was added, missing or split. Those trips jump 167 m at a time.
- **Cause:** Not traced. The filter learns from every position, so the erased ones may decide those visits. It also starts afresh if the device's last place is erased.
- **Fix:** Open, and nothing has been tried.
- **Test:** `ErasureTwinTest.alsoBehindTheTrackFilter`, which is expected to fail. That class's comparison of engines also fails for one of the 5,000 seeds, 1957, where one engine holds four more positions from outside the period.
