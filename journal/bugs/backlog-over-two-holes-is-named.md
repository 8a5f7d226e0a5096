# A sound backlog that filled two holes was named as a guess
- **Found by:** `TogetherIT`, before the cause was released, and again by `HaulageTest` after a first fix. The visits were right.
- **How it showed:** A truck with no `seq` had a lone position between two holes. Its late rows filled both, and the stretch was named for a fault of its clock.
- **Cause:** The two long steps had stretched its usual interval from 1 s to 3 or 10 s. So the second hole's first row seemed to follow on from the first hole's last, and `Past.extendLate` added it there. Reading that backlog ends with the lone position, which then seemed to go back in time.
- **Fix:** A late run takes no row that lies beyond the end of its hole in time, if the way there leads past that end. The row is then placed in its own hole, and gets its late alerts from there.
- **Wrong guesses:** The first fix only kept such a step from being named, if the ledger still showed a second hole. It failed once that hole had been filled, and it blunted the safety net, so it is gone. Its test never failed, since its truck had reported long enough after the holes to learn its interval again. Shrinking the failed run's export to ten rows showed that. Waits that stood still were blamed next, but they only kept the first backlog unread.
- **What is left:** A truck that stands or turns sharply at the lone position is still named. A clock that was set back in the outage gives the same rows there.
- **Test:** `TwoHolesTest`, which fails without the fix, and with the first fix too.
