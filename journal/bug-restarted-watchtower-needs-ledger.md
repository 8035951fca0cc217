# A watchtower that restarts during a ledger outage does not rejoin

**Found by** a model-run tester of the clients' record. Open.

**Symptom.** The ledger is down, and two of a zone's watchtowers restart, one at a time. The zone's payments get `unavailable` until the ledger returns,
long before `W/2` blocks have passed. No money is lost.

**Cause.** `StandingTracker.isAccepting` needs a fence and a fresh `LedgerLease`, and after a start only the ledger supplies them.

**Why it is open.** No fix was attempted, since neither candidate has a safety argument yet:

- A stored lease needs the time since its grant, which a process cannot measure across a reboot, and a restored disk brings back an old fence.
- A peer could pass on its head and remaining lease. But the earlier process may have seen a key's retirement or a seal that this peer has not, and reported
  its head as final for a cut or an attestation. The new process would then acknowledge blocks above that head. Asking both peers does not exclude this.

A fix probably needs both: a fence that is synced before anything relies on it, with proof that the disk is current, and a peer's remaining lease.

**What changed.** `operator restart` stopped such a watchtower, and then timed out. It now refuses while the ledger does not answer (`RestartWithoutLedgerTest`).

**Test.** `LedgerOutageTest.paymentsContinueAfterTwoWatchtowersRestartInTurn`, expected to fail.
