# The exit evidence of some channels needed the archive

Found by a model-run tester of storage.

**Symptom.** In an archive outage `GET /evidence` gave 503 at every node, for channels whose last payment shared a block with an unconfirmed transfer.

**Cause.** Such a block stays local as a whole, and so got no note of each channel's last state. But the countersignature of a final debit is in a later block, which was archived.

**Fix.** `RetentionPolicy` also writes the notes of the confirmed cross-zone debits in a block that it copies. A block that the second release retained gets them at its next trim.

**Test.** `ArchiveFaultTest.finalStateInARetainedBlockNeedsNoArchive`.

**Cost.** One more note for each such channel.
