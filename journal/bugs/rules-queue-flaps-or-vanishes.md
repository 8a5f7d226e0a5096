# A truck that moved up in a queue got a false exit
- **Found by:** the tester of the rules, a model.
- **How it showed:** of 1,200 trucks that crept 50 m into a zone, 3 had an exit and a second enter, and 7 had no alert.
- **Cause:** a device in a queue is at its position. When that lapsed it was at its average again, which still trailed outside. The 7 had 3 m of white noise at one position in 5 s, which is learned as 10 to 20 m of drift, so their averages trailed by up to 60 m.
- **Fix:** under rules V3 an average that trails by over 8 m begins anew when the queue lapses. The 7 stay open, as part of [K7](k7-noise-near-an-edge.md): release 0.2.0 enters those only as they drive off. They creep as far in a few minutes as a receiver with such steps may drift.
- **Wrong guesses:** pulling the average to within 8 m left 4 false exits in 6,000, where a new one leaves 1 and no fix leaves 21. Ending the queue with the new average missed 7% of the trucks that creep just inside.
- **Cost:** an 8 m receiver on an edge flaps in about one more stop of 300.
- **Test:** `YardTest.aTruckThatOnlyMovesUpNeverLeavesOnTheWay`, which fails without the fix.
