# Behind a slow link and another operator's upload, live positions missed their wait
- **Found by:** a tester, a model.
- **How it showed:** With links of 1 Mbit/s into one node and 300,000 old rows posted to the others, acknowledged positions were counted late and their visits were lost.
- **Cause:** Word of the delay went through the connection in which the delayed batches queued, and to hear no word was taken for good news.
- **Fix:** [Waits run only on evidence](../evidence-for-waits.md), and a link is given only what it carries, with small batches first (`Pipe`).
- **Wrong guesses:** That a connection of its own for the word would be enough.
- **Cost:** One more connection to each neighbour, and three more small calls a second on it while positions come.
- **Test:** `WaitsSimulationTest`, which also runs the old design and sees it fail.
