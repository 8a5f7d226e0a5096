# An owner that was cut off served erased alerts to readers that wait
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** In 3 of 9 cuts, a long poll that began on the old owner up to 0.3 s after the new one had answered an erasure still got the erased alerts.
- **Cause:** Readers that wait were answered with no confirmation, since all that a replica has applied is committed. With erasures, a committed alert can still be wrong to give.
- **Fix:** An owner answers them only if a majority has answered a call that it made within the shortest election's 750 ms. Otherwise it asks for a confirmation, as for any other reader.
- **Wrong guesses:** None. A confirmation for every read was passed over, as it would add a round trip to each alert.
- **Cost:** A read takes one more round trip while an owner's followers are over 750 ms late. The rule trusts that the nodes' steady clocks run at about the same rate.
- **Test:** `DeposedOwnerTest`, which fails without the check.
