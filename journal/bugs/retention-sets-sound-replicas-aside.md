# Setting a retention made sound replicas be set aside

- **Found by:** a model that tested 0.6.0, on three healthy nodes.
- **How it showed:** A retention that ended inside a merged file made the digests of most shards differ. Replicas, owners among them, were set aside and rebuilt.
- **Cause:** An entry that needs a checkpoint also mixes the whole state into the digest. A retention needed one if it changed this replica's files, and those do not follow from the log. A follower that had yet to fetch the parts of a file dropped nothing, and so made no audit.
- **Fix:** Under rules 7 every retention's entry is audited. Whether a checkpoint follows is still each replica's own affair.
- **Not chosen:** Auditing no such entry. Its checkpoint would then reach the keepers with a state that no digest covers.
- **Looked at too:** A head that was loaded counts its rows as longer than they came, so near 288 MiB it can be cut at another entry than on its peers. That replica then cannot adopt the owner's files, and loads its checkpoint instead. This retention was the only way from files to a digest.
- **Cost:** One needless capture on a replica whose files the retention leaves alone.
- **Test:** `RetainedDigestTest`.
