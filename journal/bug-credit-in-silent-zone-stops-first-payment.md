# A stranger's credit in a zone that is down stops a key's first payment (open)

**Found by** a model-run tester of the SDKs.

**Symptom.** Someone sends one minor unit to a key's address in another zone, whose replicas then stop. The key's first payment in its own zone is `not_sent`, in both SDKs, until that
zone returns or its books are frozen. [Payments](../docs/payments.md#a-key-in-several-zones) promises that such a channel stops nothing, and dceecdca's TypeScript SDK pays. No money moves
wrongly, and a channel that has paid is not affected.

**Cause.** The search before a first payment finds the credited channel at the watchtowers. A channel that it finds must be read from its zone, which may hold a payment that it has
not released yet (`OtherChannels.indexChannel`, and `other-channels.ts`).

**Not fixed.** Skipping every channel without a released payment is unsafe: wallets of the earlier releases set no first-payment flag, so their first payment may be in the silent
zone's log alone, and its reference would be paid twice. A fix could accept two watchtowers' word that the channel has neither a payment nor a flag, but must cover those wallets. None was tried.

**Test.** `TwoZoneKeyTest.creditInASilentZoneDoesNotStopTheFirstPayment` is expected to fail. `creditInAnotherZoneDoesNotStopTheFirstPayment` passes without the outage.
