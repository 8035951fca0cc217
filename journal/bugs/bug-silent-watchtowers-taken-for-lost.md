# A sealed zone's silent watchtowers were taken for lost

**Found by** a model-run review of the known faults. The docs described it as a limit.

**Symptom.** A moved key paid a reference again if its old zone's watchtowers did not answer for 4 s (12 s in TypeScript). Without an exit in that zone, the store
recorded for good that the key had no channel there.

**Cause.** An answer from any other node counted as proof that the silent ones were gone.

**Fix.** Only the ledger's signed dispute state shows a loss: the fallback has begun, or all three slots are declared lost. Java then also reads a single surviving watchtower, as TypeScript did.

**Tests.** `TwoZoneKeyTest.movedKeyWaitsForTheSilentWatchtowersOfASealedZone` and `searchOfASealedZoneWithoutAnExitWaitsForItsWatchtowers`, and `key-channels.test.ts`.
Two tests of each SDK had asserted the old behaviour after a seal, and now assert it in the fallback, and a timely `not_sent` or `unknown` after the seal.

**Cost.** After a zone is lost with its watchtowers, a new store with an imported key, in any zone, waits for the fallback (7 days by default) instead of the seal (2 h).
The simulation's `Progress` check found that in two seeds. Its wallets now record that they generated their keys, and one that lost its store or has exited must
answer within 30 s like any other. That answer may be `not_sent` only beside a zone that lost every disk, and until 8 s after its books are frozen.
A store could skip the wait if its channel first paid before the seal and the ledger has no exit in that zone. That was not built: it is unsound for a key that paid from two
zones at once under an earlier release.
