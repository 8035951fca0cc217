# Conclusions from history's stale view of the acceptor

**Found by** a model-run review of the [split into acceptor and history](../acceptor.md). Each case below was reproduced on the simulator. Release 38d83f2c has one loop and none of them.

**Cause.** History's copy of the acceptor's state is consistent but may be old, while its ledger head is current. Code that compared the two took a block that history lacked for one that does not exist.

**Rule.** Before concluding anything from the absence of a block, call `ZoneArchive.awaitUpdate` after observing the other fact. Requests use `PublicReader.awaitUpdate`, which has a timeout and a bound.

| Code | Wrong conclusion | Fix |
| --- | --- | --- |
| `PayoutComparison` | The audit reported an overpayment | A batch starts after an update |
| `HoldDuty`, before the update with the seal | The fallback paid 600 too much | Holds every exit until that update |
| `HoldDuty`, for blocks copied after the seal | The same | Each sample requests an update, and an overdue one holds every exit |
| `ReceiptDuty`, `CheckedExits` | The same, for another zone's exit | A check covers only the exits that preceded its update |
| `ReportSource` | A live zone was attested as down | Attests only a report that was read after an update, for which it waits 400 ms. With 150 ms, three scenarios had unproved zones at a load average of 180, though starvation alone may explain that. A first fix required an unchanged head instead, and `lost-group` then had an unproved zone once, probably one that was resuming |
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

## A second review

Another model, which wrote none of the code, read those fixes and every other use of the view. It reproduced the five cases that the first review had left, and found one fault in a fix. Each test failed first.

| Case | Result before | Fix |
| --- | --- | --- |
| **New:** `HoldDuty` took any update as current, even one that it had requested several samples ago. Under a lasting lag, each late update cleared the overdue exits | With updates of 11 s and `W` of 10 s, the hold lapsed in 2 of 4 phases, and the fallback paid 600 too much. With the default `W`, requests were three samples apart, and the ledger takes them during four | History counts as current only if the previous sample's request was answered |
| A lag outlasts the last hold | 600 too much | `StallDetector` |
| A sealed zone's last blocks wait for the feed until the fallback freezes the books | 600 too much | `StallDetector` |
| A report carried a stale head, which a sealed zone needs no attestation for | `after=now` showed the zone before a final payment | Every report of a head follows an update, not only an attested one. Otherwise it has no position, but still names the last closed epoch, so that the collector can fall back to that |
| `incoming-debits` skipped the read barrier | An empty answer. The [fault check](../fault-check.md) saw 41 of them in one run on real processes | It takes `consistency`, like the other reads. The merchant server reads it stale, and asks again about an id that nobody has explained |
| A hash request for an unreleased block had no timeout | It waited for the whole lag, and any number of them could fill the feed's 4,096 tasks, which the claim of last blocks needs | One lookup at the acceptor, with a timeout of 1 s and at most 256 open |

**Tests.** `LaggingHistoryTest`, `StalledHistoryTest`.

**Why a halt.** Both deadlines are the ledger's, and exist so that a broken watchtower cannot stop an exit for good. Only a bound on the lag meets them.

| Option | Verdict |
| --- | --- |
| Each loop probes the other through the feed, and the node halts after 90 s without an answer. The restart replays the log | Chosen. It covers every duty, and a stall of the acceptor too. It needs a supervisor, as every other halt does. With a `fallback_window` below 90 s, a lag can still exceed it, which is outside the fault model |
| Holds without a limit | One broken watchtower would stop exits for good |
| The acceptor stops appending when the lag is old | It does nothing for the block that it has acknowledged |
| A second ledger client on the acceptor | It would move the last blocks, but not the challenges that need them. So last blocks still pass through the feed, for at most 90 s and a restart |

On real processes the feed is a task on history's loop, so a long lag means that one of the loops is stopped. The simulator's lag, in which history's timers still run, is the harder case for conclusions.

**Races between the threads.** Reading found none. Blocks, books, key registries and zone states are immutable; `RecordLog` locks what history reads of it; and the index, the heads and the states change in one task, before any listener runs.
A listener can see a head beyond its block, which `TotalsTable`, `RecentCheckpoints` and `ConflictDetector` tolerate.
