# One refused tracker made punctual fleets raise `silent`

- **Found by:** a model that tested 0.6.0, with an MQTT bridge and a gateway that posts one request at a time.
- **How it showed:** An operator at its limit of devices switched on one more. Its gateway waited behind the refusal, and the trailers behind that raised `silent`. So did those of another operator on the same bridge.
- **Cause:** Only the shard that refused a batch knew of it, and only for the known devices in that batch. The node that read the rows counted a limit as no delay at all.
- **Fix:** That node tells every shard. A request with several devices, or an MQTT connection that has carried several, shows that others wait. Their operators' waits stand, and no `silent` is raised. A refusal of one device shows nothing, so it only puts `silent` off, and only in shards that have had nothing of that operator since the refusals began. [The decision](../queues-that-we-cause.md) has the options.
- **Cost:** While a gateway is refused, alerts that wait for a position come up to 15 minutes late for its operators, also if their devices use another way in. Their true silences are raised only once the refusals end.
- **Still open:** An operator that is refused all positions must have its waits run, since their end is what frees held positions, and an edit's sweep what closes episodes. A backlog that is refused meanwhile misses its wait. `RefusedBacklogTest` shows it. Taking the rows that fill a gap would mend that, but the owner cannot tell those without the engine's lock. A gateway that sends single rows beside another that is not stuck looks like a lone tracker.
- **Also run:** In a script of the fix's own author, a gateway of single rows raised no `silent`, and a stolen tracker beside a refused one raised its own.
- **Tests:** `WaitClockTest.aQueueBehindALimitStopsOnlyItsOperatorAndNotForEver` and the three after it, `CreditTest` and `MqttTest.aBridgeThatALimitHasStoppedIsReportedForAllThatItCarries`.
