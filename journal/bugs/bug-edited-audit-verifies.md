# An audit of an overpaid exit verified after an edit that needs no key

**Found by** a model-run tester of the money's paths, and in a second form by a model-run review.

**How it showed.** A proxy removed `disputes` and the signer from a proof with a signed overpayment, which then passed as one of the first release.
Or it replaced a sealed zone's statement with `unavailable`, which needed no signature at all.

**Cause.** Two forms of proof were accepted without a signature, because genuine proofs have them.

**Fix.** In both verifiers, payouts that no checkpoint proves always need a signer. The serving watchtower signs that a sealed zone is unavailable,
together with the zone's `exits`, so its signature cannot be moved to an emptied statement.

| Rejected | Why |
| --- | --- |
| Commit the rules version in the ledger's header | It changes what released wallets verify, and does not cover `unavailable` |
| Accept `unavailable` only in the fallback | That is where exits are overpaid |
| Accept it only once the operator has declared two slots lost | The audit of a lost zone would fail until then, and again after the slots' replacement |

**Tests.** The signed defects of `AuditVerifierTest`, which are also the TypeScript vectors. In both, a change or removal of any field fails.

**Cost.** An earlier release's proof with a lost zone, or a first-release proof with unproved payouts, has the same bytes as an edited one. It needs
`--earlier-release`. The proof's version stays 1, so released verifiers still read it. One stolen watchtower key can still hide an overpayment.
