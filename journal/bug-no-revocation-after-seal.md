# A read delegate cannot be revoked after a seal (open)

Found by a model-run review of the code.

**Symptom.** In a sealed zone `POST /v1/revocations` fails, and a leaked delegate key reads the channel's history at the watchtowers until its delegation expires. It cannot move money.

**Cause.** A revocation is an entry in the zone's block, and a sealed zone signs none. See [revocation.md](revocation.md).

**Proposal, not built.** Let a sealed zone's watchtowers store the signed `Revocation` as a new `LogNote`, replicate it to each other, and answer once two have synced it.
Gateways and both SDKs would have to send it there.

**Test.** `RevocationTest.worksInASealedZone`, expected to fail.
