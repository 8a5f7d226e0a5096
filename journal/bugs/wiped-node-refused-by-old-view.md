# A wiped member is told that the cluster has no member at its address
- **Found by:** the lead developer, a model, in repeated runs of the cluster's tests.
- **How it showed:** `MembershipTest.aWipedMemberThatHeldNothingIsToldOfItsClusterBeforeItFoundsAnother` failed in 1 run of 20, on a busy machine.
- **Cause:** By reading: the node gave up on the first view that lacked it. `FirstView` serves a view that is up to a second old, and a mirror can lag, so the view may date from before the node joined.
- **Fix:** It goes on asking for as long as it listens before founding, 2.5 s, and gives up only then.
- **Wrong guesses:** That two tests had taken one port.
- **Cost:** A node at a removed member's address gets its error 2.5 s later.
- **Test:** That one, which shows the bug only now and then. No test forces the old view yet.
