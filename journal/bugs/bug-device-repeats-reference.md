# A stolen device's transfer hid the payment of its reference

**Found by** a model-run review. `HostileDeviceTest` reproduces it in Java. The TypeScript and merchant cases were found by reading.

**Symptom.** The owner pays 5.00 with the reference `rent`. A stolen device then pays that recipient 0.01 with the same reference, which the zone does not forbid.
A wallet that holds the later state but not the earlier one returns the 0.01 from a lookup, and a repeat of the payment fails with a reference conflict.
The merchant server takes such a conflict as proof that a row was not paid. No wallet pays the reference again.

**Cause.** Both SDKs answer from a stored state of the reference without a search, since only the owner's wallets signed before devices existed.
Java's index keeps the first stored state, so `synchronize` corrects it. TypeScript's `WalletState.findRecord` returns the latest state, and its `DebitIndex` keeps the last one.

**Fix.** If the stored state has a `grant_id` and the store lacks earlier states, the wallet searches first, and reports `unknown` while it cannot. The search returns the first match.
Java's store marks a state that a search has confirmed or that it signed itself, so a device repeats its own payment without a request.
TypeScript stores only the latest and the pending states. It trusts one with a `grant_id` if this store signed it, or if its digests of the earlier references exclude a repeat, and its index keeps the first state of a reference.
