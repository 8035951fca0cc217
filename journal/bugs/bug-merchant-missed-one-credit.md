# A merchant never verified one final payment (closed without a reproduction)

**Found by.** The benchmark, once, at 20,000 payments a second on overloaded gateways ([gateways](../gateways.md#at-full-size-again)). It waited 30 s for the credit.

**Likely cause.** Two faults that are now fixed could delay a credit by over 30 s: the pages of a silent zone
[held up every other zone's streams](bug-dead-zone-delays-other-streams.md), and a reconnecting merchant could be
[refused for a slot that a lost stream still held](bug-dead-gateway-keeps-stream-slots.md). A silent connection is also replaced only after 45 s. Which of them it was is not known.

**Evidence against a loss.**

- Two model-run readings of `GatewaySessions`, `ZoneSession`, `ChainStream` and the Java SDK's `ChainFeed` found no path on which a credit is dropped while keep-alives continue.
- A model-run tester's soak streamed 1,261,236 credits through nine faults with no gap.
- A benchmark offered wallets' payments at ten times what its 7 cores carried, with 5,000 merchants on one gateway. Every check passed, for 31,788 final payments. Its generator was overloaded too.

**Tests.** `StreamRecoveryTest` pauses a gateway, restarts leaders, and loses up to 80% of the messages between them or delays them by up to 1.5 s. Every stream must have its last credit 10 s later.
`GatewayTest.deliversALostCreditThatNoOtherFollows` loses one on purpose. The benchmark's wait, which had been raised to 60 s, is 30 s again, so it would show a recurrence.

**If it recurs,** record the merchant's cursor, the time of its last keep-alive and the chain's head. A keep-alive that is more than 10 s newer than the credit proves a loss; none shows a delay.
