# Revocations in a sealed zone grew the local log without a bound

Found by a model-run tester of [the fix that introduced them](bug-no-revocation-after-seal.md).

**Symptom.** A hostile client revoked new keys 10 times a second in a sealed zone. Each stayed in the three watchtowers' local logs for good: 0.4 GB a day for each channel.

**Cause.** `RevocationRoute` limited only the rate, and `NoteTrimTask` keeps every such note.

**Fix.** A channel without a credit, which has nothing to read, gets `not_found`. Any other has 1,000 notes, about 210 kB. The next note revokes all its delegates, so later requests succeed and store nothing.
That note is copied like the others, so the watchtowers need not agree on the count. The count is that of distinct keys in the index, which the repeated notes of a trim do not raise.
A leader's lookups ignore the note, since a merchant server reads its markers there, and so does the first-payment flag.

**Rejected.** Refusing the 1,001st: an owner could no longer revoke a leaked key. The earlier expected-to-fail test asked for that; it now requires that the logs stop growing and the key is revoked.

**Tests.** `RevocationTest.sealedZoneBoundsTheRevocationsOfOneChannel` and `sealedZoneStoresNoRevocationOfAChannelThatNeverOpened`, and `ArchiveFaultTest.trimsNeitherRaiseNorResetTheCountOfRevocationsAfterASeal`.

**Cost.** An owner who revokes more than 1,000 keys after a seal can only read with the channel's own key. One more field in the unreleased note and peer message.
