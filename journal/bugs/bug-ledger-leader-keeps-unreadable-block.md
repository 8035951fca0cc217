# The ledger's leader keeps a block that it cannot read (open)

Found by simulation seed 400043276 on 949afbc4, and diagnosed from its trace only.

**Symptom.** Part of one ledger copy's block log becomes unreadable, and that copy later wins an election. It logs `Block 10 ... is unreadable` at each request, and a client that reads every block gets no further in 60 s. Payments still become final.

**Probable cause.** The leader neither fetches the block from another copy nor hands over, and the client keeps asking it.

**Remedy.** [Replacing that copy](../../docs/ledger.md#copies) should clear it. That was not tried.

**Test.** `SimulationTest.servesALedgerBlockThatOnlyTheLeaderCannotRead`, expected to fail.
