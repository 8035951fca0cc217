# The ledger's heap grew until it halted

**Found by** a model-run review of the known limits.

**How it showed.** No deposit, channel, withdrawal, exit or proven payment is ever removed. The [capacity run](../../docs/ledger.md#capacity) filled 3,131 of 3,500 MiB. Beyond its heap the ledger stopped, until it was started with a larger one.

**Cause.** `RowTable`, its index and `BlobList` were arrays in the heap. A paid exit can be raised and an old order can be replayed, so no record can be deleted.

**Fix.** All three live in pages of 8 KiB. `PageCache` keeps half a heap of them, and evicts the others to an unlinked file, with a checksum for each in the heap. A snapshot shares pages by reference counts.
The snapshot's file and the rules are unchanged. The capacity run now ends at 1,796 MiB. A real ledger with a heap of 320 MiB took 12 million deposits, was killed, and executed none of them again.

**Rejected.** A memory-mapped file: a full disk or a bad sector is then a signal in the middle of a memory access, a flipped bit goes unnoticed, and the simulator's disk cannot hold it.

**A wrong first version** indexed the rows in their stored order at a start, which took 57 and 61 s for the capacity run's snapshot. Sorting the index's entries first gave 20 s, against 22 s for the heap's arrays on the same busy machine.

**Tests.** `HeapLimitTest` and `PageCacheTest`. The first replaces an expected failure that counted the tables' arrays.

**Cost.** A channel takes 120 bytes instead of 99, since the index stores hashes. An exit took 38 µs on a busy machine, against an earlier run's 29. Once the state exceeds the cache, the event loop waits for the file,
which was not measured beyond the operating system's cache. A page's handle stays in the heap, and a table's row numbers are 31 bits.
