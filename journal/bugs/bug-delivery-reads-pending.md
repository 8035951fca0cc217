# A transfer that was delivered from a sealed zone read as `pending` for ever

**Found by** model-run testers of the ledger and of clients' histories.

**How it showed.** The payee was credited, and the payer's watchtowers still answered `pending`.

**Cause.** They took `delivered` only from a notice in the payer's zone, whose chain a seal ends.

**Fix.** `DeliveryResolver` asks the ledger about the pending debits of a sealed zone. If the ledger does not answer, the response says that finality is unknown.

**Test.** `LostZoneTest.deliveredTransferOfASealedZoneReadsAsDelivered`.

**Rejected.** A cursor for each link: it cannot tell a delivery from a reclaim of the first release.

**Cost.** A peer message of version 3. Such a read waits for the ledger, at most 2 s.
