# A dead gateway's streams kept a chain's slots

**Found by.** Two model-run testers, of overload and of the HTTP API, independently.

**Symptom.** After a gateway with 200 streams of one chain was killed, 144 of them got `overloaded` at another gateway, for up to 10 minutes.

**Cause.** A leader dropped a subscription only when its gateway restarted or its token expired. A closed stream and a token that was not verified yet held a
slot too.

**Fix.** A gateway with subscriptions sends an update each second, and a leader ends a session after 3 to 4 s of silence. A gateway that was only paused sees
that in the next notice, and subscribes again. Unverified tokens do not count against verified ones.

**Test.** `GatewayFailoverTest.streamsOfADeadGatewayReopenAtAnother`, `streamContinuesAfterAPauseThatEndedItsGatewaysSession` and
`closedStreamsAndForgedTokensKeepNoStreamOut`.

**Rejected.** Ending the session when the connection closes: a machine that fails closes none.

**Cost.** One small message a second for each gateway and zone with streams. A leader expects it only from peer version 3, so a dead gateway of the previous
release keeps its slots as before.
