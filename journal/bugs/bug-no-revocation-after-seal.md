# A read delegate could not be revoked after a seal

Found by a model-run review of the code.

**Symptom.** In a sealed zone `POST /v1/revocations` failed, and a leaked delegate key read the channel's history at the watchtowers until its delegation expired. It could not move money.

**Cause.** A revocation is an entry in the zone's block, and a sealed zone signs none. See [revocation.md](../revocation.md).

**Fix.** A sealed zone's watchtower appends the signed revocation to its log, under the index key that the entry would have, and answers once a peer has synced it too.
A delegate's current read that finds none asks one peer. Each watchtower also copies its peers' revocations once a second, so a new disk gets them. A gateway tries the watchtowers
while the zone is silent, and both SDKs do so once they see the seal.

**Rejected.** A ledger claim: an outage of the ledger would stop delegates' reads. A limit for each channel [came later](bug-sealed-revocations-grow-log.md).

**Tests.** Four cases of `RevocationTest`, one for each SDK, and `ArchiveFaultTest.revocationAfterASealOutlivesItsSegmentAndTheIndex`.

**Cost.** Version 130 of the log's notes, and two new queries of peer protocol 3. These notes stay in the local log for good. In a sealed zone a delegate's read takes one more query. While a zone
has no leader, a gateway's revocation first waits for the watchtowers' refusal. It needs two upgraded watchtowers, and one that still runs dceecdca [ignores it](bug-earlier-watchtower-serves-revoked-delegate.md).
