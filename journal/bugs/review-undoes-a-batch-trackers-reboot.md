# Open: a review undoes the reboot of a tracker that sends batches

- **Found by:** a model that tested the fixes of order and reviews. Release 0.6.0 has it too.
- **Steps:** Start one node with default settings, and save a yard from longitude 20.0075 to 20.0175 and latitude 50 to 50.01. A van at latitude 50.005 takes 21 positions, 5 s apart, from longitude 20 eastwards in steps of 0.0014. It posts them live, three in a request. The first nine have `seq` 1000 to 1008 and true times. The other twelve have `seq` 1 to 12 and times that are two hours early. Wait until `/v1/settled` is true, and list the visits for another 12 s.
- **How it showed:** The log rightly has the enter, and the exit in epoch 1. The stay of about 40 s is then listed as open, with 10 s, and nothing is named. With one position in a request it is right. In `replay --visits`, 70 of 1,016 generated trips with `seq`, `time` and one fault had right alerts and such wrong visits, unnamed.
- **Cause, inferred:** The review sorts the track by time, and numbers and times then rise together. `ClockFaults` and `ArrivalClock` see a live clock's step only if positions come singly. So the part after the reboot passes for an earlier backlog, though the engine began an epoch there.
- **Fix:** None yet.
- **Test:** `SetBackInBatchesTest.aReviewKeepsTheStayOfOneWhoseCounterRestartsToo` is marked as a known bug. `asItDoesWhenThePositionsComeSingly` is its control.
