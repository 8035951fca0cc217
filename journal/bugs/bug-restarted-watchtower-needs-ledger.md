# A watchtower that restarted during a ledger outage did not rejoin

**Found by** a model-run tester of the clients' record. Fixed, while both peers answer.

**Symptom.** The ledger is down, and two of a zone's watchtowers restart, one at a time. The zone's payments get `unavailable` until the ledger returns,
long before `W/2` blocks have passed. No money is lost.

**Cause.** `StandingTracker.isAccepting` needs a fence and a fresh `LedgerLease`, and after a start only the ledger supplies them.

**Failed attempt.** In a prototype in the simulator, a restarted watchtower took the newer head and the shorter remaining lease of both peers. Payments then continued, but it was unsafe.
W sees a key's retirement, so a cut may rest on its head. It restarts, and takes the open fence of its peers. One peer then sees the retirement too, which completes the cut's quorum, and W and the other
release a block of the retired key above it. `LedgerOutageTest.watchtowerThatSawARetirementReleasesNothingAfterARestart` fails with that prototype.

A stored fence does not close this, since W may return with an old disk. A stored lease also needs the time since its grant, which a process cannot measure across a reboot.

**Fix.** The prototype's loan (`LeaseLoans`), and a rule for cuts: two reports count only if each names the other's process (`CutSelector`). W's report from before its restart then completes no cut,
since the peer that reports later names the new process. Attestations cannot be paired on the ledger, so nothing is borrowed during a seal countdown. The lease runs from the borrower's start, so no delay can extend it.
The borrower keeps taking its peers' newer heads, which closes its fence when theirs close. History gets no borrowed lease.

**Rejected: records, as the replicas have.** With [exclusion](../startup-guard.md#exclude-then-restart), one peer's loan would do while the other is down. A model had no violation, but it omitted the start from a leader and the ledger,
which a zone needs when two watchtowers fail within a second. With that start added, it loses a block after two restarts, although no processes overlap:

1. B excludes C and leaves its record with A. B restarts, and starts from the ledger and a leader without reaching A, so the record stays.
2. B and C report a retirement, and the operator cuts.
3. B restarts without the ledger, joins by the stale record, and borrows A's open fence. A and B release a block above the cut.

Without records, the same model has no violation in 1.3 million states with three restarts. A process that starts from a leader could be kept from reporting, but then exclusion would only add waits:
a leader already recovers a watchtower beside one peer. So a restart still waits while the ledger and a peer are both down.

**What changed.** `operator restart` stopped such a watchtower, and then timed out. It now refuses while the ledger does not answer (`RestartWithoutLedgerTest`).

**Tests.** `LedgerOutageTest` and `CutSelectorTest`.
