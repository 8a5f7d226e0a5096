# A refused row of QoS 0 stops its connection if a message of QoS 1 came with it
- **Found by:** the tester of the ways in, a model.
- **How it showed:** A bridge carried ten vans at QoS 0 and a truck at QoS 1. After one new van was refused, 11 of the known devices' 660 positions were saved, and no loss was counted.
- **Cause:** Refused rows were [left out](mqtt-limit-loses-others-at-qos-0.md) only if their whole batch was of QoS 0.
- **Fix:** A batch says which of its rows await an acknowledgement. A refused device is left out unless it has such a row.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MqttTest.aRefusedRowOfQos0HoldsUpNoMessageOfQos1ThatCameWithIt`, which fails without the fix, and `aRefusedMessageOfQos1IsNotLeftOutWithThoseOfQos0`.
