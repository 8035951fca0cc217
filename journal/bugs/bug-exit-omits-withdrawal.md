# An exit from a lost zone left out an unpaid withdrawal

**Found by** model-run testers of the wallet and of the TypeScript SDK, on real processes.

**Symptom.** A withdrawal of 30.00 was signed while the ledger was down, and then the zone and its watchtowers were lost. The exit's state subtracted the withdrawal, and
nobody filed it: the owner got 69.00 of 99.00. `status` listed nothing. TypeScript had no way to file a withdrawal at all.

**Cause.** Both stores kept only debits with the status `pending` as unsettled, and a withdrawal has a status of its own. The evidence file held no debit but the latest,
so an exit from it also lost every pending payment.

**Fix.** A withdrawal stays in the store until the ledger reports its payout. `exit` files it, and so does TypeScript's `waitForWithdrawal`. The evidence file lists the
unsettled debits. Writing the test showed one more case: if those debits empty the channel, the ledger rejects the exit, and Java then filed nothing. It now files them anyway.

A Java store of an earlier version is scanned once for withdrawals. An exit files them all, but `status` does not list them, since nearly all were paid long ago.
An earlier TypeScript store has only a withdrawal that is its latest state.

**Tests.** `LostZoneExitTest`, and `moves-and-exits.test.ts`.

**Cost.** Version 3 of both stores, and version 2 of an evidence file that has debits. A balance waits up to 2 s for a silent ledger while a withdrawal is unconfirmed.
