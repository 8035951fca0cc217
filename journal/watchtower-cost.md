# A watchtower's cost with 48 lightly loaded zones

The target is 120 µs and 4 KB a payment for three watchtowers. On twelve 4-core machines at 30,000 payments/s they take 145 µs and 5.5 KB.
Below are single runs of `StoreBenchmark` (48 zones, 9,600 blocks/s, no sockets) on a busy shared machine, for one watchtower and payment.

| Change | Result | Kept |
| --- | --- | --- |
| No padding, and a rare watermark, after large writes | 52 µs and 2,300 bytes. No run without it was made. A sync of 25 KB takes 0.49 ms as an append and 0.26 ms into existing padding, so it may cost latency | yes |
| The books' net outflow is computed on first use | 48 µs; it was 4% of the profile | yes |
| Collect blocks for 1 or 2 ms before verifying | 51 and 46 µs, and the median release rose from 2.6 to 2.9 and 7.1 ms | no |
| Index flushes of 1M records instead of 256k | No fewer bytes in 40 s; a lookup has fewer runs to read | yes |
| Index pages are searched in place, and runs cache a key's first sequence | At 6,000 pages/s, failed pages fell from 83% to 3% and the median from 240 to 1.7 ms; p99 was 387 ms. This includes the larger flushes | yes |
| `BooksHasher`, a larger cache of index probes, one flush of totals at a time | Not measured afterwards. Hashing the books was 15% of the event loop, and probes 20% of a read | yes |

The leaders' release journal is off the payment's path, and stores 1.4 KB a payment.
