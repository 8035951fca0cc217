# A burst of audit requests halted a watchtower

**Found by.** A model-run tester of overload. A model-run review of the code had predicted the case through a gateway.

**Symptom.** 16,000 connections each asked for a proof of 329 KB and did not read it: `OutOfDirectMemoryError` at 4 GiB. Through a gateway, most of 4,000
requests got no answer.

**Cause.** One task answers all waiting requests, and the limit on unsent responses was enforced only every 500 ms. That sweep also ignored backlogs below 256
KiB. The tunnel had no limit but the peer queue, which drops messages.

**Fix.** `UnsentResponses` counts each write until the socket takes it. From three quarters of the limit a large read gets `overloaded`, unless stalled
connections can be closed; above the limit the longest stalled ones are closed at once. `TunnelEndpoint` refuses large reads while half of the peer queue is
used. The outcome of a write is never replaced.

**Test.** `HttpBudgetsTest.refusesTheLargeResponsesOfOneTaskThatExceedTheLimit` and `closesTheLongestStalledConnectionsForResponsesThatCannotBeRefused`;
`TunnelEndpointTest.refusesLargeReadsBeforeTheConnectionDropsMessages`.

**Cost.** A promise and a listener for each write, whose time was not measured. In a burst, audits beyond about 150 get `overloaded`.
