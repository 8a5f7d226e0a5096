# A second operator's Kafka source silently replaced the first
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Two operators each had a topic called `positions`. The second `sources add` took the first one's place, and its group, so the first operator's topic was no longer read.
- **Cause:** A source's name is its topic by default, and adding a name again changes that source.
- **Fix:** Without `--name`, the command refuses to change a source's operator.
- **Wrong guesses:** None.
- **Cost:** A script that changes a source's operator must give `--name`.
- **Test:** `SourcesCommandTest`, which fails without the fix.
