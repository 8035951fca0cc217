# A watchtower without the ledger served revoked delegates of a sealed zone

**Found by** a model-run tester of [revocations after a seal](bug-no-revocation-after-seal.md).

**How it showed.** One watchtower lost only its link to the ledger, before the seal. It answered current reads of delegates whose revocations the other two had confirmed, for as long as the link was down.

**Cause.** `SealedRevocations` neither asked nor copied from its peers unless it knew of the seal.

**Fix.** A current read skips the peers only while a fresh head without a countdown excludes a seal. The background copy also runs while the ledger's head is stale.

**Tests.** `RevocationTest.holdsAtAWatchtowerThatLostTheLedgerBeforeTheSeal`. `delegateReadsDuringALongLedgerOutage` guards the availability.

**Cost.** During a countdown or a long ledger outage, a delegate's current read takes two more queries. In such an outage each watchtower also polls its peers once a second for each zone.
