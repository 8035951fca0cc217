# A retired key could redirect a transfer in flight

**Found by** a model-run review of the known limits.

**How it showed.** After a seal, a stolen zone key signed another transfer at the link position of one in flight, and filed it first. The ledger delivered that one, and the true payee got nothing.

**Cause.** Books hold a link's count and sum, not its transfers, and the first claim of a position won.

**Fix.** Watchtowers hold the true chain, and file a link's open transfers at the seal. For `F` blocks from then, the ledger records a retired key's open transfer only from a watchtower, which it logs as `Witnessed`,
or with the countersignature of a key that is not retired. Other claims are deferred.

**Test.** `RetiredKeyDeliveryTest`.

**Rejected.** Delivering both transfers, which lets the thief empty the slice. A hash chain of each link in the books: a proof needs every later transfer of the link, which only the watchtowers have.

**Cost.** An instruction of version 3 of the rules. The ledger trusts a watchtower's certificate for this choice. If the payer's zone has lost its watchtowers, a transfer under a rotated key is delivered `F` blocks later,
and the first claim wins then, since the two signatures are alike.
