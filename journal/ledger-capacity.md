# The ledger's memory, files and lanes

## Memory

The ledger ran out of a 4 GiB heap at 9.4 million channels: 243 bytes a channel and 104 a deposit in linked hash maps, and a snapshot that was encoded into one array.

| Option | Result |
| --- | --- |
| Executed orders in an index on disk | Not built. It has no bound, but puts blocking reads into the contract, which has no I/O. It is the next step beyond the figures below. |
| One id for a whole batch | Rejected on paper: a rerun with sorted or added rows would pay again. |
| Packed rows in copy-on-write pages, with 128 bits of each id | Chosen. |

The snapshot is streamed, and its interval grows with the state, so the bytes written for each deposit stay constant. A released snapshot is not migrated: the log replays.

12.4 million channels in 48 zones, and 50 million deposits in batches, on the production chain and disk with 1 ms blocks and without signature checks.
Each run was stopped abruptly after its last block. The machine was a shared 32-core AMD EPYC with a load average near 50, so the times are noisy.

| Heap limit | Peak resident memory | Restart |
| --- | --- | --- |
| 4 GiB, the default | 4.17 GiB | 20.9, 19.3 and 16.8 s |
| 3,500 MiB | 3.59 GiB | 17.6 s |

The snapshot took 1.8 GB, and the log about 9 GB. The longest gap between two blocks was 875 ms and 362 ms.

A later run used a real process with signature checks and HTTP, and peaked at 3.33 GiB. It took 5,332 blocks, 1.7 GiB of snapshot and 8.6 GiB of log. With a load average
of 300, it restarted in 19.4, 20.6 and 22.2 s at a raised scheduling priority, and in 202 s at the normal one. That run was not repeated after the next change.

## Withdrawals and exits

These stayed in ordinary maps. `CapacityBenchmark`, with 310,000 channels:

| Bytes of heap | Maps | Packed |
| --- | --- | --- |
| A channel and its first deposit | 91 | 99 |
| A withdrawal | 278 | 5.6 |
| A paid exit, with its owner's ledger account | 653 | 56 |

| Option | Result |
| --- | --- |
| Forget paid exits and old withdrawals | Rejected on paper. A later credit raises a paid exit, and the fallback subtracts every withdrawal after a stale state. |
| Fixed-width rows, as for deposits | Rejected on paper. An exit with three observations would take about 280 bytes, or 3.2 GiB in all. |
| Varints in pages of 32 records, with each key stored once | Chosen. A write replaces its page, so a snapshot still copies nothing. |

The hash index now grows by a third instead of doubling. The bitmap of unpaid exits is in the snapshot, since a restart used to value every exit again.

A deposit became slower, 7.7 µs against 2.9 in one pair of small runs on a loaded machine, and a withdrawal 16 against 10. Snapshots are therefore about five times as frequent for a large state,
which keeps the replay short. [The ledger's page](../docs/ledger.md#capacity) has the full-size run.

If 400,000 merchants withdrew daily, they would add 750 MiB a year, so the tables later [moved to disk](bugs/bug-ledger-heap-grows.md).

## Files

The index file had no checksum, and a bad entry halted the node on every read. Instead of repairing it, it is gone: the snapshot holds one entry for each 512 KiB
of log, with the prior hash, and a read follows the hash chain from there.

The rollback check compared heights, so a ledger that started first from an old log outgrew its followers and passed. Waiting for followers before
producing blocks would prevent the fork, but exits must work with every zone gone. So the ledger may fork alone, serves no node before it has compared that
node's header, and stores the conflicting header so that a restart does not go on.

## Lanes

Deposits, withdrawals and bond top-ups shared ten reserved claims. Each kind now has its own lane and reserved room, and rotates by zone or by account.
Reserving funds at admission was considered against floods from an empty account. Evicting from the largest group does the same with no accounting, and
also covers a funded account. Many funded accounts can still dilute one; without fees the ledger cannot tell them from users.
