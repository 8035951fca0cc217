# A watchtower did not rewrite damaged retained evidence

**Found by** a model-run review of the [backup's fix](bug-backup-omits-retained-evidence.md), and reproduced on the simulator.

**How it showed.** A segment that held the retained evidence of idle channels was damaged. The watchtower repaired the segment's blocks, and read that evidence from the archive from then on, with the right answers.
During an archive outage it could not serve or attest those channels.

**Cause.** `BlockRestorer` looks only for blocks in a damaged range. The index finds evidence by its block and entry, and not by its position in the log, so nothing knows what the range held.

**Fix.** `EvidenceRestorer` passes each archived block to `RetentionPolicy`, and appends the notes that are unreadable. It takes turns with the archive's scrubber. A pass begins with each of the scrubber's,
since a truncated log shows no damage, and after the log's scrubber or a trim has met damage. So it needs no stored state.

**Wrong guess.** The first version restored a block's copy only if the index named one. A start that replays the damaged part never indexes it, so the policy decides now.

**What it does not copy.** The blocks of a zone without a snapshot, and those with only an unconfirmed credit. A lost snapshot, or a sender's zone that is still being copied, looks the same, and would bring
the whole archive back into the log. The last states and credits in such blocks are restored. A revocation after a seal is in no block, so the archive cannot supply it.

**Tests.** `RetainedEvidenceTest`. `ArchiveFaultTest.backupOfARunningNodeKeepsItsEvidence` asserted the loss for a backup without its second pass, and now asserts the evidence.

**Cost.** The scrubber's share of a thread is unchanged, so its pass takes longer: it looks up each entry's chain, and reads a block twice unless it is still cached. Not measured. The repair takes up to two passes, and waits for the ledger.
