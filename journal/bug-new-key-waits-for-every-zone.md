# A new key could not pay while any other zone was down

**Found by** a model-run review of the known faults.

**Symptom.** While one zone and its watchtowers were unreachable, a wallet that had just been created in another zone ended each payment as `not_sent`.

**Cause.** A store could not tell a new key from an imported one, which may have paid anywhere.

**Fix.** `WalletDirectory.create` marks the store of a key that it generated. In TypeScript, that is the first store opened with the object from `SigningKey.generate()`: the
same object may be opened again in another zone. Such a store still searches before its first payment, since the key may have been copied, but passes over a silent
zone, and asks it again at each later start. It does so only if another node answers before and after the silence.

**Tests.** `TwoZoneKeyTest.generatedKeyPaysWhileAnotherZoneAndItsWatchtowersAreDown`, and `moves-and-exits.test.ts`.

**Cost.** One file in `store/`. While the zone stays silent, the first payment of each process waits 3 to 6 s. A key that was copied and has paid in exactly that zone can pay a reference twice until the zone answers.
