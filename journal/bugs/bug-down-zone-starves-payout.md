# Rows to a zone that was down kept `wallet payouts` from paying the others

**Found by** a model-run tester of payouts.

**Symptom.** A file had 8,000 rows to a zone that was down, and then 100 to a live one. Each run took a minute, paid none of the 100, and ended as if the wallet's own zone were silent.

**Cause.** Each refusal costs a round trip and voids the pipeline behind it. `PayoutRun` kept 2,048 calls open, whose timeouts ran while they were queued, and the first timeout stopped the run.

**Fix.** A run first sends one row to each zone. If that is refused for its link or a seal, or stays pending, `PayoutOrder` moves the zone's other rows behind all others.
They are still sent then, since `abandoned` needs the zone's answer. A zone that fails during a run can still end it, and the next run pays the rest.

**Test.** `PayoutOutageTest`.

**Cost.** One more round trip for a run. Rows to different zones are no longer paid strictly in the file's order.
