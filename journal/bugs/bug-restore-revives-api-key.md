# A restore revived revoked API keys

**Found by.** A model-run review of the documents, which told the operator to revoke them again.

**Symptom.** A key that was revoked after the backup worked again after the restore.

**Cause.** Only the database knew of the revocation.

**Fix.** `revoke-key` and every running server copy the hashes of revoked keys to `merchant-revocations.json` in their wallet. A server applies that
file before it listens, before it leads, and twice a second.

**A bug of the first fix.** A model-run tester ran `revoke-key` as root. The file had mode 0600, so a server of another user could not lead again. It
holds only hashes, and now has mode 0644 in the wallet's private directory (`revocationsFileIsReadableByAnyOwnerOfTheWallet`).

**Test.** `MerchantFaultsIT.restoreNeitherPaysAFailedPaymentNorRevivesARevokedKey`.

**Cost.** After a restore under a running server the key works for up to half a second. A wallet that is restored with the database forgets too.
