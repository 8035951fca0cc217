# A gateway kept asking the watchtower whose clock was wrong

**Found by** a model-run tester of the promises.

**How it showed.** With a zone down and one watchtower's clock an hour ahead, every read of exit evidence through a gateway got 401.

**Cause.** A watchtower checks tokens by its own clock, and the gateway tried another only after 503.

**Fix.** After a 401 that names a time, it asks the next watchtower once.

**Test.** `TokenClockTest.gatewayReadsEvidenceWhicheverWatchtowerHasAWrongClock`.

**Cost.** An expired token costs two requests. A client that asks the wrong watchtower directly still gets 401, with that clock's time.
