# Revocations in a sealed zone grow the local log without a bound (partly open)

Found by a model-run tester of [the fix that introduced them](bug-no-revocation-after-seal.md).

**Symptom.** A hostile client revokes new keys 10 times a second in a sealed zone. Each stays in the three watchtowers' local logs for good: 0.4 GB a day for each channel.

**Cause.** `RevocationRoute` limits only the rate, and `NoteTrimTask` keeps every such note.

**Fixed.** Any key could do this. A channel without a credit, which has nothing to read, now gets `not_found`.

**Open.** The owner of a channel that opened before the seal still can. A limit for each channel needs a count that the repeated notes of a trim do not raise. Not attempted.

**Tests.** `RevocationTest.sealedZoneStoresNoRevocationOfAChannelThatNeverOpened`. `sealedZoneBoundsTheRevocationsOfOneChannel` is expected to fail.
