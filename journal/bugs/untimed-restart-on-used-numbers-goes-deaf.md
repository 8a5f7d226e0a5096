# A tracker with no times that restarted onto used numbers was not heard

- **Found by:** a model that tested the fixes of order and reviews. Release 0.6.0 has it too.
- **How it showed:** A van with no `time` sent `seq` 1 to 50, paused for 10 s, and drove on through a yard with `seq` 9 to 48. No alert was logged, and nothing was named.
- **Cause:** Rows with no time and a used number were dropped as copies though their places differed, unless they began a count or came in turn. Only rows with a time were kept for a look-up in case the device did not go on.
- **Fix:** Those with no time are kept too, if the first is within reach of the last place. They are looked up once five have come over more than 3 s, when the count reaches its old number at another place, or after 60 s. One counts as new only if an earlier row had its number at another place. The engine of a review or a recomputation now keeps such a track and answers its own look-ups, or it would stay deaf where the live one has heard.
- **Numbers:** Of 998 generated trips with no times and one restart, 194 lost alerts, and now 55 do. One of those was right before: its new count passed the old number within its second request. None of 1,401 sound trips on poor links changed.
- **Cost:** An ordinary retry still costs no look-up, since the device goes on. One that trickles in for over 3 s with no live position among it now costs one, and the device's next positions wait for that. It is part of rules 7.
- **What failed:** Trusting the look-up's word as it stood. It also calls a number new that is merely far from its neighbours' places, which gave a sound tracker a false epoch.
- **What is left:** The 55 were not traced. A new count that overlaps the old one by only a few numbers, or skips the old last number, looks like a retry followed by the next position.
- **Test:** `SoundOrderTest.alsoAtOneThatItHasUsed`, and `butNotIfItOnlyRepeatsThem` for the other side. `UntimedRestartTest` shows the recomputation. `alsoIfItLosesItsOldLastNumber` is marked as a known bug.
