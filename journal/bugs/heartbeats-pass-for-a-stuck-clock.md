# Heartbeats and whole minutes passed for a stuck clock

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A tracker repeated its last fix while parked, or gave whole minutes, under a sound `seq`. A review named its clock, and left the visits of a later backlog wrong.
- **Cause:** `ClockFaults.isStuck` took four positions with one time for a fault, though their counter gave their order.
- **Fix:** Equal times are no [contradiction](reviews-blame-sound-clocks.md) while the counter rises. A clock that truly sticks and then leaps is still doubted by the review's own engine, as it was live.
- **Test:** `SoundClocksTest.timesThatRepeatUnderARisingCounterAreNoStuckClock`.
