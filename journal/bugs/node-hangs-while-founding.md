# A node with few cores could freeze soon after its start

- **Found by:** a run of `ZoneAbuseIT`, and later the tester who checked a record of requests, a model.
- **How it showed:** One node of a new cluster never listened, and logged nothing in 3 minutes. Another, with two cores, froze for good 13 s after a restart, and that tester took its threads.
- **Cause:** A deadlock in Java 25. A virtual thread keeps its carrier while it loads a class, and both carriers waited so for the jar. The jar's holder waited for the list of Java's `Cleaner`, which nobody held: it had been handed to a virtual thread that had no carrier. No stack was taken of the first hang, so that it had this cause is an inference.
- **Fix:** `CarrierWatch` starts an empty virtual thread four times a second. While that does not run, it adds a carrier at each look.
- **Wrong guesses:** A pinned carrier was guessed from the start, but a trial with one lock never hung, since Java has a pinned thread try again. It takes two locks. More carriers from the start would only make it rarer. 218 more foundings had not shown it.
- **Cost:** On a node whose virtual threads queue for over 250 ms, a few more of them run at once.
- **Test:** `CarrierWatchTest` makes that deadlock in a JVM with one carrier, and shows it with and without the watch.
