# Block reads through a gateway stopped the ledger

**Found by.** A model-run tester of overload.

**Symptom.** 300 requests for a page of 3 MB left the ledger without a block for 96 s, long after their clients had left.

**Cause.** The ledger encoded each page on its event loop, with no limit for cached blocks. The tunnel had no time budget, and ran each copy that the gateway
sent every 3 s, so a delay multiplied the work by ten.

**Fix.** The ledger encodes pages on a worker, and refuses a read while 8 are being encoded. `TunnelEndpoint` ignores a copy of a request that it is working on.
`ReadQueue` gives gateways' reads a time budget for each turn of the loop, on every kind of node, and refuses those that waited 1 s.

**Test.** `GatewayBoundsTest.executesASlowRequestOnce` and `refusesTheExcessOfABurstOfBlockReads`; `TunnelEndpointTest.otherTasksRunBetweenTheReadsOfOnePacket`.

**Rejected.** Not repeating requests to the ledger: the copies are what carries a request over a restart of the ledger or a lost message.

**Cost.** Concurrent readers of blocks can get `overloaded`. No message changed.
