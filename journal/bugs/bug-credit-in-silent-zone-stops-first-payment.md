# A stranger's credit in a zone that is down stopped a key's first payment

**Found by** a model-run tester of the SDKs.

**Symptom.** Someone sent one minor unit to a key's address in another zone, whose replicas then stopped. The key's first payment in its own zone was `not_sent`, in both SDKs, until that
zone returned.

**Cause.** Every channel that a search found was read from its zone, which may hold a payment that it has not released yet.

**Fix.** A wallet signs nothing until its first-payment flag is released, which puts it on two watchtowers. So a search ignores a channel for which a current read of the watchtowers shows
neither a flag nor a payment. One read of the evidence as the owner's own delegate answers both.

**Limit.** The first search of a store with an imported key still needs the zone itself. Take two runs: in one a stranger has credited the channel, and in the other the owner's wallet of an
earlier release, which sets no flag, has also made a first payment that is in the silent zone's log alone. The store is empty in both, and every reachable server answers the same, so
paying in the first run pays twice in the second. A store that has generated its key, or has searched before, does not follow such a wallet.

**Tests.** `TwoZoneKeyTest`: `creditInASilentZoneDoesNotStopTheFirstPayment`, `unreleasedFirstPaymentInASilentZoneIsNotRepeated` and `firstSearchOfAnImportedKeyWaitsForACreditedChannelsZone`; `moves-and-exits.test.ts`.

**Cost.** One more request in each search, for each channel without payments.
