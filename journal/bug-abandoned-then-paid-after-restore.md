# A restored wallet called a payment `abandoned`, and it was then paid

**Found by** a model-run review of the known faults, by reading. The tests below reproduce it.

**Symptom.** A device sends a transfer and is lost. The wallet is restored, and `status` answers `not_found`. The delayed transfer then reaches the zone, which signs it.

**Cause.** The restored store knew no transfer in flight, and took that for none.

**Fix.** A restore stores the zone's time plus the longest lifetime of a transfer. Until no block can be earlier than that, a lookup of an unpaid reference is `unknown`. A payment of the new
store ends the wait, since it takes the sequence that the lost transfers need. So does an exit, and a channel that was never funded has none.

A `pay` that was refused in that time was at first still `abandoned`, and the simulation's `WalletVerdicts` exempted it. It is now `unknown`, unless the reason stops the lost
transfer too: a low balance, an exit that has reached the zone, an amount that no refund or withdrawal may have, or a sealed recipient's zone, which simulation seed 8300090 showed to be missing.

**Tests.** `RestoreTest`, `moves-and-exits.test.ts`, and the simulation, whose wallets restore after a disk loss, without the exemption.

**Cost.** 40 s of `unknown` after `restore` or `restoreWallet`.

**Limit.** A copy of a store that is opened without a restore is a second device, and `abandoned` speaks only of its own transfers. Take two runs that differ only in whether the other
device has a transfer in the network. The copy's files and every server's answers are the same in both, so a lookup must answer the same. Only a wait of 40 s in every lookup of
every wallet would tell them apart, and a live device could still sign after that. `RestoreTest.paymentInFlightIsNotAbandonedByAnEarlierCopyOfTheStore` is expected to fail.
