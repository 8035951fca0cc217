# A burst of credits to streams halted a zone server

**Found by.** Two model-run testers, of the HTTP API and of the clients' record, independently.

**Symptom.** 64 credit streams of one channel at a gateway, and one batch of 512 payments: `Halting: a message on topic 123 has 53051430 bytes`. The next leader
halted too. A stall of 4 s at 5,000 payments a second did the same with one stream for each merchant.

**Cause.** `GatewaySessions` put every event of one task in one notice, with a copy of the credit for each stream. The network threw above 16 MiB, outside any
guard.

**Fix.** `NoticeQueue` takes 4 MiB of records a task, and none while the connection has 16 MiB queued. Beyond that it keeps one head for each subscription, and
the gateway reads pages, which it could already do. A notice has at most 4,096 events. A real network now logs and drops an oversized message; the simulated one
still throws, so that tests find the sender. `PushedRecords` bounds what all streams of a loop hold, which had only a limit for each stream.

**Test.** `GatewayBoundsTest.deliversABurstOfCreditsToTheMostStreamsThatAChainMayHave`, `PushedRecordsTest`,
`NettyNetworkTest.dropsAnOversizedMessageAndCountsQueuedBytes`.

**Rejected.** Only splitting the notice: 53 MB overflow the connection's queue of 32 MiB, which drops payments' responses too. Sending one copy for all streams
needs a new message, and does not bound many merchants' backlog.

**Cost.** The credits of a large burst arrive by a page read, so later. No message changed.
