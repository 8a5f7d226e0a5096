# Setting a retention made sound replicas be set aside

- **Found by:** a model that tested 0.6.0, on three healthy nodes.
- **How it showed:** A retention that ended inside a merged file made the digests of most shards differ. Replicas, owners among them, were set aside and rebuilt.
- **Cause:** An entry that needs a checkpoint also mixes the whole state into the digest. A retention needed one if it changed this replica's files, and those do not follow from the log. A follower that had yet to fetch the parts of a file dropped nothing, and so made no audit.
- **Fix:** Under rules 7 every retention's entry is audited. Whether a checkpoint follows is still each replica's own affair.
- **Not chosen:** Auditing no such entry. Its checkpoint would then reach the keepers with a state that no digest covers.
- **Cost:** One needless capture on a replica whose files the retention leaves alone.
- **Test:** `RetainedDigestTest`.
