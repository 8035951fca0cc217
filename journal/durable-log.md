# The durable log

The Raft store, the ledger, the watchtowers and the wallet share one log, `RecordLog`. A payment waits for several of its
syncs in sequence, and a development cluster keeps hundreds of logs on one disk.

## A torn tail or corruption?

A power loss may persist any subset of the unsynced sectors, so a valid record can follow an invalid one. Recovery must drop
such a tail. It must not drop a synced record that was damaged later, because the node may have acknowledged it.

| Option | Verdict |
| --- | --- |
| Stop at the first invalid record | Rejected by reasoning: one flipped bit silently discards all later records. |
| Report corruption if a valid record follows an invalid one | Rejected by reasoning: an ordinary torn batch looks like that. |
| Store the durable position in every record | Rejected by reasoning: it needs a search for record boundaries, and misses a zeroed or shortened tail. |
| A watermark in the segment header, written after each sync | Chosen. It costs about 20 µs per sync (below). |

The watermark itself is not synced; the next sync or the kernel's writeback persists it. It can lag the data but never lead it.
Recovery scans only what follows it, so opening a log does not read its history.

Recovery then truncates the file after the last valid record and syncs. Otherwise a new record with the same length as the torn
one would make the stale records after it valid again. A truncation lowers the watermark and syncs that first.

## Pre-filling

`fdatasync` on a growing ext4 file also commits the file system's journal. A standalone loop on `FileChannel` timed a write
and `force(false)` in six variants, interleaved, 300 syncs each, three rounds. Hardware: a shared 32-core AMD EPYC virtual machine,
ext4 on a virtio disk. Cells are mean / p99 in µs, each the worst of the three rounds.

| Variant | 512 B | 8 KiB | 64 KiB |
| --- | --- | --- | --- |
| Growing file | 264 / 618 | 499 / 1,105 | 566 / 1,309 |
| Growing file, watermark | 281 / 721 | 516 / 1,158 | 604 / 988 |
| Filled beforehand | 177 / 346 | 214 / 560 | 290 / 845 |
| Filled beforehand, watermark | 199 / 456 | 228 / 485 | 297 / 709 |
| Padded on growth | 182 / 573 | 226 / 873 | 399 / 1,131 |
| **Padded on growth, watermark** (chosen) | 201 / 547 | 243 / 901 | 412 / 1,232 |

"Padded on growth" adds zeros to the write that extends the file: as many as the file has bytes, between 4 and 256 KiB. Up to
8 KiB its mean is within 7% of a file filled beforehand, and an idle log takes about 4 KiB. Its p99 stays near a growing file's,
because the sync that extends the file still pays.

Filling whole segments in the background would bring that p99 down to the "filled beforehand" rows. It was not built: an idle log
would take up to a whole segment (64 MiB), and zeros written to the active segment would be flushed by the appender's next sync anyway.

A wrong guess: padding was first limited to writes of 32 KiB, on the assumption that writing every byte twice would cost more
than it saves above that. At 64 KiB it still saves about 30% of the mean, so the limit is 64 KiB. Larger writes were not measured and
are not padded.

## Overwriting deleted segments

A replica kept its deleted segments and overwrote them, so that a sync changed no metadata. The watchtowers, which delete nothing, padded their log instead.
One run of each build, on the same twelve 4-core machines at 30,000 payments a second:

| Build | A replica's sync, ms | Release stage, ms | Written by a server, MB/s | By a watchtower |
| --- | --- | --- | --- | --- |
| Growing files | 0.9 to 3.0 | 6.5 to 13.5 | 16 to 26 | 49 |
| Overwriting and padding | 0.7 to 1.8 | 7.0 to 10.7 | 57 to 81 | 85 to 93 |

Overwriting was expected to cost no bytes. The kernel counted over three times as many, probably because each small write dirties a whole large folio of the cached file.
It saved about 1.5 ms of a 35 ms payment, and the padding nothing. Neither was kept. The crash test passed with overwritten segments.

## Testing

`RecordLogCrashTest` runs random appends, flushes, truncations and deletions on the simulator: 1,000 seeds with 12 power losses or
kills each, some during recovery or on a full disk. It compares each recovery with a model. Five deliberate defects were all caught:

| Defect | First failing seed |
| --- | --- |
| No sync after an append | 0 |
| No directory sync after deleting a segment | 0 |
| No sync after truncating the file | 2 |
| No sync after lowering the watermark | 10 |
| The file is not truncated | 16 |

A scenario test found one real bug. The padding of a full segment could be as long as a missing successor, so opening the log did
not notice the gap; only a read did. A segment is now trimmed before the next one is created.

## Limits

- A 512-byte sector is assumed to be written atomically.
- If a power loss drops the newest watermark and the last batch is also corrupt, that batch is taken for a torn tail.
- The loss of the first or last segment file looks like a deletion or a truncation. An owner must check the start position against its
  snapshot, and treat a shorter log as an old disk.
