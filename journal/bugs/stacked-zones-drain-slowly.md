# The backlog of 50,000 stacked zones took up to 27 minutes to drain
- **Found by:** CI.
- **How it showed:** `AbuseIT.fiftyThousandIdenticalZonesRoundThreeThousandDevices` now and then missed its 20 minutes. With the zones after their devices, pairs opened at a steady 140,000 a second, which is 18 minutes for 150M. Nothing was stuck.
- **Cause:** A crowded operator's share halves while a node uses over three quarters of its cores, and the backlog itself kept the nodes there. At the least share it needed 27 minutes.
  - An engine with an operator in debt asked for the next entry at once. Twelve shards logged about 250 entries a second to judge three devices, and the rest only paid off debt.
  - For each pair the sweep looked up the governing revision seven times, and tested a shape that the index had just found to hold the same place. Failsafe gives nodes only the quick compiler, with which that came to about 3 µs for each alert.
- **Fix:** The engine tells its debt, and the owner logs an entry for it only when that pays all of it or a longest turn of 200 ms. Timers are due as before. The sweep does each look-up once, which about halves its time, so under `Rules.V3` its alerts cost a crowded operator two units in place of four. On a busy machine the case now drains in 8 minutes, at 230,000 pairs a second or more. At the least share it would need 14.
- **Wrong guesses:** That the quicker sweep would do. It gave 260,000 a second on a quiet machine, and 150,000 on a busy one. Fewer entries as well gave 180,000.
- **Cost:** None found. No alert changes.
- **Test:** The same test, unchanged. `MeterTest.anOperatorInDebtAsksForWorkAndNotForATickAtOnce`, `AllowancesTest` and `DebtTest`. The sweep's time has no test of its own.
