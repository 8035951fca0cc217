# One wrong clock kept every stream from opening at a gateway

**Found by.** A model-run tester of the core.

**Symptom.** With the leader's clock an hour ahead, a token of the true time got 401 from the leader, and one dated by that error's `zone_time` got 401 from the
gateway.

**Cause.** The gateway and the leader each checked the token by their own wall clock.

**Fix.** A leader checks tokens by the median of its group's clocks, and reports that as `zone_time`. A gateway checks only the channel. It ends a stream by its
own clock only if that accepts the token; the leader ends it otherwise.

**Test.** `TokenClockTest`.

**Cost.** An expired token now reaches the leader. At a gateway with a wrong clock, a stream can stay open for 6 s past its token, but carries no record then. A
watchtower still uses its own clock, and `nereid status` does not report a wrong clock at a replica.
