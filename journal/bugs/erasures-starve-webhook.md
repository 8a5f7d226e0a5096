# A run of erasures stopped a webhook, and flooded it with repeats
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A script erased 552 sold vans in 40 s. Other vans' alerts took up to 33 s, and a receiver that needs 0.5 s got 17,337 posts for 425 alerts.
- **Cause:** Each erasure stopped all of its operator's lanes on that node, whatever their pages held. While erasures came faster than a page took, no place moved.
- **Fix:** A lane's `InHand` knows the devices of its page. A sink is stopped only if a lane is sending a page with the erased device. A page that is still being read is read again if it has that device. The same script now gives 420 posts for 420 alerts, none later than 0.1 s.
- **Wrong guesses:** None.
- **Cost:** An erasure looks through its operator's pages in hand. One with no device still stops all of that operator's sinks.
- **Test:** `PageDeliveryTest.anErasureConcernsALaneOnlyIfItsPageHasThatDevice` holds the rule, which had no code to fail before. Only the tester's script was seen to fail without the fix.
- **Still open:** A tester of the fix, a model, erased a past shift from each of 100 vans that were driving. 366 of 520 live alerts then took over 5 s, with 8,575 posts for 670 alerts. `InHand` goes by the device alone. Going by an alert's time would leak, since an erasure also takes a visit's alerts from outside its period. The lane would have to ask its shard which of its alerts are hidden, which was not built. `ErasuresBesideSinksTest` shows one such repeat, and is expected to fail.
