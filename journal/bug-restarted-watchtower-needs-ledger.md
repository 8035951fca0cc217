# A watchtower that restarts during a ledger outage does not rejoin

**Found by** a model-run tester of the clients' record. Open.

**Symptom.** The ledger is down, and two of a zone's watchtowers restart, one at a time. The zone's payments get `unavailable` until the ledger returns,
long before `W/2` blocks have passed. No money is lost.

**Cause.** `StandingTracker.isAccepting` needs a fence and a fresh `LedgerLease`, and after a start only the ledger supplies them.

**Failed attempt.** In a prototype in the simulator, a restarted watchtower took the newer head and the shorter remaining lease of both peers. Payments then continued, but it was unsafe.
W sees a key's retirement, so a cut may rest on its head. It restarts, and takes the open fence of its peers. One peer then sees the retirement too, which completes the cut's quorum, and W and the other
release a block of the retired key above it. `LedgerOutageTest.watchtowerThatSawARetirementReleasesNothingAfterARestart` fails with that prototype.

A stored fence does not close this, since W may return with an old disk. A stored lease also needs the time since its grant, which a process cannot measure across a reboot.

**What a fix needs**, by reasoning: a fence that is synced before any cut, attestation or challenge relies on it; a peer's remaining lease; and all three acknowledgements for a block while a lease is borrowed,
so that one of the cut's two watchtowers still refuses it. That changes the release protocol.

**What changed.** `operator restart` stopped such a watchtower, and then timed out. It now refuses while the ledger does not answer (`RestartWithoutLedgerTest`).

**Test.** `LedgerOutageTest.paymentsContinueAfterTwoWatchtowersRestartInTurn`, expected to fail.
