# The test of stored data raced a zone edit

- **Found by** CI, which failed once in `StoredDataIT`, where the alerts after the cursor are compared.
- **How it showed.** On two cores beside five busy loops, both archives with job zones failed at that line. Trucks had a `presumed` enter that the release had not given.
- **Cause.** The test was wrong. Those archives end just after a zone edit, which [reaches a silent truck after 10 s](../../docs/concepts/alerts.md). The test started four commands to read the data before a fifth sent the trucks' next positions, and on a busy machine that took over 10 s.
- **A wrong guess.** We first blamed the 60 s wait for an outage in the untidy archives. A pause of 65 s does change their alerts, but no machine was that slow.
- **Fix.** Each archive is opened twice, once to read and once to go on, so only one command has to start within the 10 s. The comparisons are the same. The race is five times wider, and not gone, since nothing can hold a real node's clock still.
- **Runs.** Beside the five busy loops an archive takes about five times as long as in CI. There the old test failed for both archives, and the new one still for one.
- **Cost.** One more start of a node for each archive.
