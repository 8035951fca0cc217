# A gateway can confirm a revocation that the zone did not log (open)

**Found by** a model-run review. `DeviceRevocationTest` reproduces it in Java. The TypeScript and policy cases were found by reading.

**Symptom.** Through a compromised gateway, `revokeDevice` returns although the zone keeps the grant, so the device goes on paying within its limits. A freeze can be dropped likewise.

**Cause.** The answer to a revocation or a policy order only repeats the order, and the `GrantList` that names the grants to revoke is unsigned. A grant's answer has the proof of its entry.

**Possible fix.** Return the inclusion of `GrantRevoked` and `PolicySet`, and log a repeated order again, as a repeated grant is. The zone must also sign the list, or one order must end every grant of a key.
