# A freeze changed alerts behind a gateway's queue

- **Found by:** a model that tested 0.6.0, with two gateways that each post one request at a time.
- **How it showed:** One node was frozen for 11 s, and one alert in fifteen was missing or wrong. The gateway needed several more seconds for its queue, and the rows at its end missed their wait.
- **Cause:** Waits stood for an outage and 3 s more, however long it was. The rows that came afterwards were saved at once, and so looked prompt.
- **Fix:** `Aftermath` keeps the time for which a node has held an operator up as a debt that fades. While it lasts, rows that are no older than the debt count as delayed by their median age. After a stop of all nodes, the debt is the age of a shard's last entry. [The decision](../queues-that-we-cause.md) has the options.
- **Cost:** After a failure of d, an operator with a slow clock or with rows that have no time waits up to d longer for a lost position, for up to 4d. A node's death alone leaves too small a debt to count. A healthy node reads one flag for each request.
- **Not covered:** A gateway that is busy for over four fifths of its time, and what is over 5 minutes old. Two recorded runs in which a position just missed its wait in a storm were not traced. Slow saves after an outage now add up, which is their likeliest cause.
- **Also run:** A script of the fix's own author stopped all three nodes for over 35 s, behind two gateways. Release 0.6.0 lost 246 of 670 alerts, and the fix none.
- **Test:** `AftermathTest`.
