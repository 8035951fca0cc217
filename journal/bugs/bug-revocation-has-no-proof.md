# A gateway could confirm a revocation that the zone did not log

**Found by** a model-run review. `DeviceRevocationTest` covers it.

**Symptom.** Through a compromised gateway, `revokeDevice` returned although the zone kept the grant, so the device went on paying within its limits. A freeze could be dropped likewise.

**Cause.** The answer to a revocation or a policy order only repeated the order, and the `GrantList` that named the grants to revoke is unsigned.

**Fix.** Each answer is the inclusion of the order's entry, and a repeated order is logged again. A key's revocation now ends its device grants too, so no list is needed, and
`revokeDelegate` no longer leaves a device paying. The leader rejects a grant that is in flight beside that revocation. `/v1/revocations` keeps its released answer, so the proof has its own route.

A proof alone was not enough for policies. A gateway that shows an old policy makes the signer repeat an old order byte for byte, whose old proof then fits, and one that hides a freeze
makes `setLimits` end it. So an order has a nonce, and names the hash of the terms that it replaces.

**Rejected.** A signed `GrantList`: it needs a nonce and a signature for each read, and still races with a grant in flight.
