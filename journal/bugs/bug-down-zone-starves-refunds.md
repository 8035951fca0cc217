# Payout rows for a zone that was down starved refunds

**Found by.** A model-run tester of the merchant server.

**Symptom.** On a busy machine, refunds within a healthy zone took up to three attempts and 32 s during a payout of 2,000 rows to a zone that was
down.

**Cause.** Each `link_down` refusal voids the wallet's pipeline, so a window of 256 rows took 256 round trips, again and again.

**Fix.** At the first refusal, `LinkBreaker` ends that zone's other open payments. It then admits one at a time, until one gets another answer.

**Test.** `LinkBreakerTest` checks the rule. No test measures the delay, which depends on the round trip.

**Cost.** A deferred row counts an attempt, so it can wait up to a minute after its zone has returned.
