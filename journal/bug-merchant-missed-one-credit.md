# A merchant never verified one final payment (unexplained)

**Found by.** The benchmark, once, at 20,000 payments a second on overloaded gateways ([gateways](gateways.md#at-full-size-again)). It waited 30 s for the credit.

**What was checked.** A model-run reading of `GatewaySessions`, `ZoneSession`, `ChainStream` and the Java SDK's `ChainFeed` found no path on which a credit is
dropped while keep-alives continue. A model-run tester's soak streamed 1,261,236 credits through nine faults with no gap.

Two faults that were found since can delay a credit by over 30 s, and may explain it: the pages of a silent zone
[held up every other zone's streams](bug-dead-zone-delays-other-streams.md), and a reconnecting merchant could be
[refused for a slot that a lost stream still held](bug-dead-gateway-keeps-stream-slots.md). A silent connection is also replaced only after 45 s.

**Test.** None, since it has not been reproduced. `GatewayTest.deliversALostCreditThatNoOtherFollows` loses a last credit on purpose.

**Next step.** When the benchmark misses a credit, record the merchant's cursor, the time of its last keep-alive and the chain's head. A keep-alive that is more
than 10 s newer than the credit proves a loss; none shows a delay.
