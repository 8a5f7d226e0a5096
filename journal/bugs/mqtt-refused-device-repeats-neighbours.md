# At QoS 1, a refused device had its neighbours' rows stored again and again
- **Found by:** a tester, a model, as a lead.
- **How it showed:** One message held a new van's row, which a limit refused, and those of 60 known vans. 58 of them were stored again every 6 s. The two on the new van's shard were not stored at all.
- **Cause:** Rows that awaited an acknowledgement were tried again whole, and the shards that had no refused row took theirs each time.
- **Fix:** Once some rows are refused, at any QoS, they are saved device by device, and a later attempt leaves out the devices that are saved (`MqttSaver`).
- **Wrong guesses:** None.
- **Cost:** The first attempt is still whole, so neighbours may be stored twice. After a minute the node hangs up, and the client sends the message again, as MQTT requires. So while the limit lasts there are two copies a minute, where there were ten.
- **Test:** `MqttTest.aRefusedDeviceOfQos1IsTriedAgainWithoutThoseThatAreSaved`, which fails without the fix.
