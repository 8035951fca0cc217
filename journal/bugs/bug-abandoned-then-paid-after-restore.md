# A restored wallet called a payment `abandoned`, and it was then paid

**Found by** a model-run review of the known faults, by reading. The tests below reproduce it.

**Symptom.** A device sends a transfer and is lost. The wallet is restored, and `status` answers `not_found`. The delayed transfer then reaches the zone, which signs it.

**Cause.** The restored store knew no transfer in flight, and took that for none.

**Fix.** A restore stores the zone's time plus the longest lifetime of a transfer. Until no block can be earlier than that, a lookup of an unpaid reference is `unknown`. A payment of the new
store ends the wait, since it takes the sequence that the lost transfers need. So does an exit, and a channel that was never funded has none.

A `pay` that was refused in that time was at first still `abandoned`, and the simulation's `WalletVerdicts` exempted it. It is now `unknown`, unless the reason stops the lost
transfer too: an empty channel, an exit that has reached the zone, or a sealed recipient's zone, which simulation seed 8300090 showed to be missing. A low balance at first counted too,
until a model-run tester repeated the reference with a larger amount than the lost transfer's.

**A copied store** was opened without a restore, and had no such wait. A store now records the change time of an empty file beside it, which no tool can copy. If that differs at
a start, the store is a copy, and waits like a restored one. An inode's number would not do, since a file system reuses it after `rm -r` and `cp -r`.
The same tester found two gaps in Java: a copy from before the store's first use, so `create` now records the time too; and a copy that repeats a stored transfer, on which the original may have
pipelined another, so only a newly signed transfer ends the wait.

**Tests.** `RestoreTest`, `moves-and-exits.test.ts`, the copy of a store in `scenarios/table.ts` for both SDKs, and the simulation, whose wallets restore after a disk loss, without the exemption.

**Cost.** 40 s of `unknown` after `restore` or `restoreWallet`, after the first use of a copy, and after a `chown -R` or `chmod -R` of the store. That is the longest lifetime that a zone accepts, 30 s,
and the 10 s by which `zone_time` may lead a block. The SDKs' own lifetime of 20 s is no bound, since their estimate of the zone's time can be 7.5 s ahead after a leader with a fast clock.

**Limit.** A second device has its own store, and `abandoned` speaks only of that store's transfers. So does a copy that keeps the file: a disk's snapshot, or a restore over the original that skips unchanged files.
A browser's or an application's own store has no such file, and one that an earlier release last opened has no record. Take two runs that differ only in whether the other
device has a transfer in the network. The store's files and every server's answers are the same in both, so a lookup must answer the same. Only a wait of 40 s in every lookup of
every wallet would tell them apart, and a live device could still sign after that.
For a store of an earlier release, one wait at its first start would be enough. That was not built, since it would also make every upgraded original answer `unknown` for 40 s.

**So a lookup no longer says `abandoned`.** Its status is `not_found`, which says what the zone has confirmed and no more. `abandoned` remains the verdict on one call to pay, and the manual and the CLI say that it speaks of this store.
`RestoreTest.paymentInFlightIsNotAbandonedByAnEarlierCopyOfTheStore` now expects `not_found` where it expected `unknown`: the payment can still follow, but no answer denies that.

A [cancellation](bug-unknown-outlasts-progress-bound.md) in every lookup would stop the other device's transfer, and was rejected: a lookup would write, and the other device would sign again if its call is open. A restored wallet's `pay` does cancel,
instead of answering `unknown`.
