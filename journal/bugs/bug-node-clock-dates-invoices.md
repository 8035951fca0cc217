# One node with a wrong clock made new invoices expired

**Found by** a model-run tester of the clients, on real processes.

**Symptom.** With a gateway's clock 2 h slow, an invoice of 1 h had expired when it was signed, and its payment was `abandoned`.

**Cause.** Both SDKs dated invoices and delegations by the first node that answered `/v1/time`.

**Fix.** That time counts if the local clock agrees within 10 s. Otherwise the time of the ledger's newest block selects the closer of the two. A phone may reach only one gateway, so a median
of several nodes was no option, but the gateway cannot alter a signed block. If the ledger does not answer, the node's time stands.

**Tests.** `NetworkClockTest` and `network-clock.test.ts`.

**Cost.** While the two clocks disagree, one ledger head a minute, and up to 3 s without the ledger.
