# After a move, a pending payment stayed `pending`

**Found by** a model-run tester of the wallet, on real processes.

**Symptom.** A payment was pending when the key moved. After it became final, the new wallet's `status` still said `pending`.

**Cause.** Java indexed the earlier channel's states once, and refreshed only its own channel's. TypeScript asks each time.

**Fix.** A lookup or a repeated payment reads that state again, from its zone or its watchtowers.

**Test.** `TwoZoneKeyTest.pendingPaymentOfAnEarlierChannelBecomesFinal`.

**Cost.** One read.
