# A lost watchtower's attestations still counted

**Found by** a model-run review of the ledger's code.

**How it showed.** An attestation of a watchtower that was then declared lost made a quorum with one other.

**Cause.** Declaring a slot lost removed its key, but not its open votes.

**Fix.** Version 3 of the rules removes them.

**Test.** `PayoutRulesTest.attestationOfALostWatchtowerApprovesNothing`.

**Cost.** Both remaining watchtowers must attest the exits that were open.
