# Call latency of the first release

These runs of `nereid bench calls` predate the gateways and the new wallets. [Call latency](../docs/call-latency.md) has the current figures.

All ten nodes, the benchmark and the commands shared **4 cores** of a 32-core AMD EPYC virtual
machine. Other jobs used its other cores and the same disk, and `nereid --version` took 0.5 s in one
run and 0.8 s in another, so smaller differences mean little. Each table is from one run. The
histories fit in the page cache.

## Calls

Each cell is the smaller size, then the larger. Single calls are medians of 101 through HTTP and the
Java SDK, and of 3 through the CLI; streams and files ran once. HTTP is JSON with no verification.
The SDK runs in a warm JVM and verifies everything. CLI times are those of the whole process.

| Call | Size | HTTP | Java SDK | CLI | CLI's CPU time |
| --- | --- | --- | --- | --- | --- |
| Cross-zone payment | 10,000 / 100,000 earlier payments | 15 ms | 10 ms / 12 ms | 0.9 s / 1.2 s | 1.5 s / 1.9 s |
| Balance | 100,000 / 1,000,000 credits | 4 ms / 6 ms | 7 ms / 5 ms | 1.0 s / 1.0 s | 1.5 s / 1.6 s |
| Exit evidence | The same | 6 ms / 6 ms | 3 ms / 4 ms | 1.2 s / 1.1 s | 1.8 s / 1.7 s |
| Page of 100 at a random position | The same | 15 ms / 16 ms | 7 ms / 9 ms | 1.2 s / 1.2 s | 1.9 s / 1.9 s |
| Lookup by reference | The same | 5 ms / 6 ms | 3 ms / 5 ms | 1.0 s / 1.1 s | 1.6 s / 1.7 s |
| Page of 100, each entry in another large block | 500 credits |  | 32 ms |  |  |
| Stream catch-up | 10,000 / 100,000 events | 0.6 s / 4.8 s | 0.4 s / 2.1 s | 2.5 s / 5.9 s | 5.5 s / 14.5 s |
| Audit | 2 zones | 4 ms | 3 ms | 0.9 s | 1.4 s |
| Statement as CSV | 100,000 / 1,000,000 rows |  |  | 4.7 s / 22.9 s | 10.5 s / 40.6 s |
| Payout file | 10,000 / 100,000 rows |  |  | 3.6 s / 13.2 s | 7.2 s / 18.7 s |
| The same file again | The same |  |  | 2.0 s / 5.4 s | 4.5 s / 9.2 s |
| Webhooks in order, endpoint of 5 ms | 1,000 events |  |  | 9.4 s | 6.8 s |
| Webhooks with `--concurrency 32` | 1,000 / 10,000 events |  |  | 2.5 s / 6.3 s | 4.8 s / 11.2 s |
| `nereid --version` |  |  |  | 0.7 s | 1.0 s |

- A command's start-up is most of a single call's time. Use an SDK for many calls.
- The page across large blocks is the median of five that no watchtower had read before; the first took 91 ms. It is slower if the watchtower
  does not store the sender's zone, since it then hashes all of that zone's transfers in each block. That case was not timed.
- A payout shares the 4 cores with the nodes, and the two together keep about 70% of them busy.
- Outside the benchmark, `wallet restore --key` took 12 s for 100,000 payments sent, and
  [an audit of 48 zones](../docs/audit.md#cost) took 20 ms to parse and verify.

## A chain of 10,000,000 entries

`--chain-length 10000000` takes 24 minutes and 41 GB of disk. This run was of commit `b5931f2`, which is
earlier than the table above. Reads of a fixed size do not slow down with the chain's length.

| Call | HTTP | Java SDK | CLI |
| --- | --- | --- | --- |
| Page of 100 at a random position | 24 ms, at most 54 | 13 ms, at most 31 | 1.1 s |
| The same in a chain of 1,000,000, in that run | 26 ms, at most 64 | 13 ms, at most 52 | 1.2 s |
| Balance | 6 ms | 4 ms | 1.1 s |
| Exit evidence | 7 ms | 4 ms | 1.1 s |
| Lookup by reference | 13 ms | 9 ms | 0.9 s |
| Stream catch-up of 1,000,000 events | 44 s | 20 s | 38 s |
| Statement of all 10,000,000 rows |  |  | 219 s |

A payout file of 1,000,000 rows took 165 s on a development cluster, and its rerun 62 s, before the changes that took 30% off 100,000 rows.

## Restart and failover

A follower with 260,018 channels, killed after a saturating load, had caught up 3.7 s later
(median of 3; at most 3.8 s), and used 7.2 s of CPU. It loads its snapshot and replays the log after it,
which is at most 1.25 times as large as the snapshot, or 40 MiB if that is more.

Thousands of final payments in each second of a closed loop on both zones, when one leader is killed:

| Followers | The 4 s before | The 10 s after |
| --- | --- | --- |
| Warm | 27, 33, 33, 28 | 11, 30, 30, 32, 27, 34, 33, 32, 32, 30 |
| Restarted just before the load | 19, 22, 24, 24 | 0, 10, 16, 19, 31, 35, 29, 28, 34, 33 |
