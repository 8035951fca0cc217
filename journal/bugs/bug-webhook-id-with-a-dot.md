# A webhook's id could hold a dot

**Found by.** A model-run review of the code.

**Symptom.** An idempotency key with a `.` gave a `webhook-id` with one. Standard Webhooks forbids that, since dots separate the signed fields.

**Cause.** The id held the key unchanged.

**Fix.** An id has `~` for `.`.

**Test.** `MerchantFaultsIT.eventIdHasNoDot`.

**Cost.** None.
