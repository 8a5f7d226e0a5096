# A replay after retention was judged again

- **Found by:** the tester of known bugs, a model, on release 0.4.0.
- **How it showed:** A track with no `seq` that retention had dropped was sent again at its own pace, from its fourth row. Its visit was logged twice.
- **Cause:** No track was left for the look-up, so five live positions proved a clock that was set back.
- **Fix:** The look-up now says that the track is gone. Unless the positions came in their device's turn, `DroppedTrack` then holds them for up to 15 minutes, and drops them if they stop or reach the last judged position. A longer replay cannot be told from a clock that was set back, so it is judged and its stretch is [named](../naming-guesses.md).
- **Wrong guesses:** At first any look-up that found nothing counted. A clock that was set back into a rest then lost its positions.
- **Cost:** A clock that is set back into dropped times during a pause is followed up to 15 minutes later. If its device falls silent before then, those positions are late.
- **Test:** `DroppedTrackTest`, which fails without the fix. It has both of those cases.
