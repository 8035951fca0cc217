# Conclusions from history's stale view of the acceptor (mostly fixed)

**Found by** a model-run review of the [split into acceptor and history](acceptor.md). Each case below was reproduced on the simulator. Release 38d83f2c has one loop and none of them.

**Cause.** History's copy of the acceptor's state is consistent but may be arbitrarily old, while its ledger head is current. Code that compared the two took a block that history lacked for one that does not exist.

**Rule.** Before concluding anything from the absence of a block, call `ZoneArchive.awaitUpdate` after observing the other fact. Requests use `PublicReader.awaitUpdate`, which has a timeout and a bound.

| Code | Wrong conclusion | Fix |
| --- | --- | --- |
| `PayoutComparison` | The audit reported an overpayment | A batch starts after an update |
| `HoldDuty`, before the update with the seal | The fallback paid 600 too much | Holds every exit until that update |
| `HoldDuty`, for blocks copied after the seal | The same | Each sample requests an update, and an overdue one holds every exit |
| `ReceiptDuty`, `CheckedExits` | The same, for another zone's exit | A check covers only the exits that preceded its update |
| `ReportSource` | A live zone was attested as down | Attests only a report that was read after an update, for which it waits 150 ms. A first fix required an unchanged head instead, and `lost-group` then had an unproved zone once, probably one that was resuming |
| `BlockHashRoute` | 404 for a synced block | Waits 1 s for an update, then answers 503 |

**Test.** `LaggingHistoryTest`.

**Read and left unchanged**, without a test under lag:

| Code | Why a stale view is safe |
| --- | --- |
| `RecoveredHead`, the read barrier | Heads come from the acceptors. The seal is excluded only under the lease of the same snapshot |
| `Countersignatures`, support search, `RevocationRoute` | An absence passes the read barrier |
| `SealedRevocations`, log trimming | "Not sealed" counts only under that lease |
| `AttestationDuty`, the status route and cuts | The seal or retirement and the head are one snapshot, so the answer is like a delayed message |
| `LastBlockExchange` | It reads the acceptor's own chain |
| Other duties, segment polls | They repeat when the block arrives |

**What remains.**

- The acceptor's ledger calls pass through the feed, so a lagging history delays a sealed zone's last blocks on their way to the ledger.
- A hold has a time limit, so a lag that outlasts it still lets the fallback pay a stale exit.
- An audit report still carries a stale head, without an attestation. A cut rejects one below the ledger's books. A sealed zone needs no attestation, so until its last books are posted a cut can show it at an earlier block.
- `incoming-debits` skips the read barrier, so it can omit a transfer while history lags.
- A block hash request for an unreleased block waits for the feed without a timeout.
