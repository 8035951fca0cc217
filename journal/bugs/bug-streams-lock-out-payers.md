# Streams took every connection of a leader

**Found by.** A model-run tester of overload.

**Symptom.** A leader accepted 16,384 streams from keys without a channel, and then closed each payer's connection.

**Cause.** The documented limit of 8,192 had been raised for gateways' subscriptions, which left direct streams without one. A stream is never idle, so it is
never evicted. A gateway's first listener had the same gap.

**Fix.** A stream reserves a slot of the HTTP server: half of a node's connections, and nine tenths of a gateway's over both listeners. A disconnect now frees
the slot, and the chain's, at once instead of at the next keep-alive.

**Test.** `HttpBudgetsTest.streamsTakeHalfOfTheConnectionsAndReturnThemAtADisconnect`.

**Cost.** A group's zones share the 8,192, and fewer with a low descriptor limit. A stream over HTTP/2 counts twice, also if it shares its connection.
