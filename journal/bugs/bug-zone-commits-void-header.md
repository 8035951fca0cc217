# A zone committed a header of the ledger's fork, so the complete log never ran again

**Found by** a model-run tester of the operator's procedures, on real processes. Fixed.

**Symptom.** All nodes stopped. The ledger started on an old volume, and the servers 20 s later. The ledger halted, but the zones had committed the fork's epoch. The complete log then halted
at every start, while the fork ran without four confirmed deposits.

**Cause.** A replica showed its stored header only when it began to lead, and had accepted the fork's heads by then. The new leader made the last of them its epoch.

**Fix.** Three rules, of which the last two also hold for a replica without a current `key-registry` file.

- A replica shows the head in that file before it accepts any.
- A leader takes its epoch only from a head or a block that arrives in its term, and so after the ledger's confirmation, or from a peer zone.
- A replica stores and passes on only the heads that arrive after the ledger has confirmed the epoch of its caught-up log.

**Rejected.** Discarding the head at each election would leave a leader without one during a ledger outage.

**Tests.** `LedgerRollbackTest.completeLogRunsAfterAForkHasPassedIt` and `replicasAcceptNoVoidHead`.

**Cost.** Two more requests to the ledger at a start, and two once the replica has caught up. A leader that is elected during a ledger outage keeps its epoch until a peer zone sends a later one.
