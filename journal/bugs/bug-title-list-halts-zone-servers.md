# One title list through a gateway halted two zone servers

**Found by.** Two model-run testers, of the HTTP API and of the clients' record, independently.

**Symptom.** `GET .../title-list` at a gateway, for a zone of over 104,000 channels: `Halting: a message on topic 121 has 17711160 bytes`. The gateway repeated
the request at the next leader.

**Cause.** `TunnelEndpoint` sent a response as one peer message.

**Fix.** A response above 8 MiB goes in parts of 1 MiB, each once the connection's queue is below 2 MiB. The gateway joins them (`SplitResponse`), within 256
MiB, and answers with all or with an error. A zone builds one list at a time. A response that a gateway cannot decode, which halted it, now fails that request.

**Test.** `GatewayBoundsTest.passesOnAResponseThatExceedsAPeerMessage`, `answersAnErrorIfAPartOfALargeResponseIsLost` and
`failsOnlyTheRequestWhoseResponseIsUnreadable`; `TunnelEndpointTest.sendsPartsOnlyAsTheConnectionDrains`.

**Rejected.** Streaming the parts to the client: without flow control from end to end, a slow client loses the response, and a lost part ends it with status 200
and half a document.

**Cost.** A gateway holds the whole list. No message changed. A gateway of the previous release streams the parts on, and closes the connection of a client that
is 16 MiB behind.
