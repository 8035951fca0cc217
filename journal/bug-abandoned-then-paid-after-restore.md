# A restored wallet called a payment `abandoned`, and it was then paid

**Found by** a model-run review of the known faults, by reading. The tests below reproduce it.

**Symptom.** A device sends a transfer and is lost. The wallet is restored, and `status` answers `not_found`. The delayed transfer then reaches the zone, which signs it.

**Cause.** The restored store knew no transfer in flight, and took that for none.

**Fix.** A restore stores the zone's time plus the longest lifetime of a transfer. Until no block can be earlier than that, a lookup of an unpaid reference is `unknown`. A payment of the new
store ends the wait, since it takes the sequence that the lost transfers need. So does an exit, and a channel that was never funded has none.

**Tests.** `RestoreTest`, and `moves-and-exits.test.ts`.

**Cost.** 40 s of `unknown` after `restore` or `restoreWallet`. A store that is copied back, or merely opened with an existing key, is like a second device, and does not wait:
every start of every wallet would. That case is open, and an expected failure in `RestoreTest`. A refused `pay` in those 40 s is still `abandoned`, which speaks only of this wallet's transfers.
