# A watchtower kept up to 500 MB for the senders of lost zones

**Found by** a model-run review of [the fix that added the record](bug-fallback-exit-waits-for-rescan.md), by reading.

**Symptom.** A scan for a zone in or near its fallback took about 60 bytes of heap for each sender, up to 8.4 million, and never released them. No run exhausted a watchtower's heap of 4 GiB with it.

**Cause.** `SenderSequences` was a `HashMap` of boxed numbers.

**Fix.** It uses `SequenceTable`, with 8 bytes a slot: at most 128 MiB, for 12.6 million senders, and 64 MiB more during its last growth.
That table compares sequences modulo 2^24, which could hide a debit, so the few senders with 2^23 states or more are in an exact map.

**Test.** `SenderSequencesTest`.

**Cost.** The table still lasts until a restart, since an exit can be filed at any time. Its fingerprints have 39 bits, so with a full table about one exit in 44,000 may wait for a needless scan.
