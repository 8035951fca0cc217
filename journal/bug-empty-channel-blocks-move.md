# An emptied channel keeps its key from paying in another zone

**Open.** Found by a model-run tester of the wallet's fixes. It is a consequence of [paying from one channel at a time](bug-old-store-pays-again.md).

**Symptom.** A key spends or withdraws its whole balance, and deposits in another zone. Payments and withdrawals there are `abandoned` with `other_channel_open`, and the ledger rejects
the old channel's exit, since its balance is 0. No money is lost: a deposit of the smallest amount to the old channel lets it exit.

**Why an empty channel cannot just be ignored.** Anyone can credit it again, and its stores would then repeat the new channel's payments.

**Not tried.** The ledger could accept the exit of an empty channel that has a signed state, which needs a rules version and a bound on such free exits.

**Tests.** `TwoZoneKeyTest.keyWithAnEmptiedChannelPaysFromAnotherZone` is expected to fail, and `emptiedChannelClosesAfterADeposit` shows the way out.
