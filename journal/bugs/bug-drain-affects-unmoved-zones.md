# A drain took the spare watchtower from zones that it did not move

Found by a model-run tester of the operator's tools.

**Symptom.** During `drain-watchtower --zone 1`, the loss of one watchtower stopped zone 0, although its other two were `accepting`.

**Cause.** A watchtower applied the key generation of each slot on the ledger to the *name* that its own topology has in that slot. The last peer still had the source
there, so it took the target's newer key for the source's, and ignored the source in all their zones.

**Fix.** A slot's generation applies only to that zone's reports and acknowledgements. A generation that a peer reports itself still applies to all zones.

**Test.** `WatchtowerDrainTest.zoneThatStaysToleratesTheLossOfAWatchtower`, and `IncarnationsTest`.

**Cost.** None.
