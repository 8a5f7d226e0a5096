# A wrong owner can go unnoticed, and two wrong followers outvote a right one (open)

- **Found by:** a developer, a model.
- **How it showed:** Reasoned from the design. No run has shown it.
- **Cause:** A wrong result is found only by comparing replicas. While a node is down or the standby rests, only one judges.
- **Fix:** None. Two followers with one bug cannot be told from a wrong owner, as there is no other judge. With a node down, a second opinion could show a difference but not who is right. `--rest never` closes the gap of the resting standby, at its cost in CPU. No change was tried.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** None.
