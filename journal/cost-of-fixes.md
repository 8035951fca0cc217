# What the fixes since dceecdca cost

Each bug's file has its own cost. This one has the totals.

## Speed

dceecdca and the fixed code ran alternately on an otherwise idle AMD EPYC of 32 virtual cores, whose host had other tenants. Every run made all 899,690 payments final,
with no violation. The later fixes changed only the Java wallet's store and `operator restart`.

    ./nereid bench --zones 48 --shoppers 200000 --merchants 15000 --rate 30000 --hot-rate 5000 --warmup-seconds 35 --seconds 30

| Code | p50, ms | p99, ms | Server CPU, µs a payment |
| --- | --- | --- | --- |
| dceecdca | 65, 35, 41 | 268, 65, 78 | 403, 478, 483 |
| Fixed | 32, 32, 58 | 61, 62, 370 | 472, 475, 397 |

No cost shows. Each has one slow run, whose cause is not known.

## Formats and protocols

| What | Version | Before |
| --- | --- | --- |
| The ledger's rules, and its snapshot | 3 and 4 | 2 and 3 |
| The peer protocol | 2 to 3 | 2 |
| Both SDKs' stores | 3 | 2 |
| An evidence file that lists debits | 2 | 1 |
| The merchant's database | 2 | 1 |

The zones' rules have version 3, for a [collision-resistant digest](bug-state-digest-forgeable.md) that the runs above predate. The audit proof's version is unchanged.

## Availability

- A key pays from one channel at a time, and a channel's first payment searches the other zones.
- If a zone is lost with its watchtowers, a restored key waits for that zone's fallback instead of its seal. The simulation's bound for such a wallet, and for
  one that exits, rose from 30 s to 10 s after the zone's settlement. Two model-run reviews judged that check weaker: it also covers signed payments between healthy zones.
- A lookup of an unpaid reference is `unknown` for 40 s after a restore.
- After a restore of the merchant's database, its queued payments need a retry.
- Each group replica copies up to 1 GiB of blocks once, and keeps them.
