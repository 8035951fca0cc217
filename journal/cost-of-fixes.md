# What the fixes since dceecdca cost

Each bug's file has its own cost. This one has the totals.

## Speed

dceecdca and the fixed code ran alternately on an otherwise idle AMD EPYC of 32 virtual cores, whose host had other tenants. Every run made all 899,690 payments final,
with no violation. Each series compares dceecdca with the fixes up to that commit.

    ./nereid bench --zones 48 --shoppers 200000 --merchants 15000 --rate 30000 --hot-rate 5000 --warmup-seconds 35 --seconds 30

| Series | Code | p50, ms | p99, ms | Server CPU, µs a payment |
| --- | --- | --- | --- | --- |
| 1 | dceecdca | 65, 35, 41 | 268, 65, 78 | 403, 478, 483 |
| | Before 57911c3d's last wallet and restart fixes | 32, 32, 58 | 61, 62, 370 | 472, 475, 397 |
| 2 | dceecdca | 62, 44, 31 | 341, 258, 60 | 451, 416, 474 |
| | 120b64a9, with the lattice digest | 39, 35, 72 | 80, 66, 630 | 494, 500, 411 |
| 3 | dceecdca | 38, 32, 34 | 78, 59, 61 | 488, 483, 482 |
| | b77af18a | 38, 34, 34 | 73, 69, 66 | 507, 509, 502 |
| 4 | dceecdca | 52, 35, 32 | 107, 66, 59 | 495, 487, 485 |
| | 5b4589f2, the final code | 35, 34, 39 | 71, 67, 78 | 511, 511, 514 |

In series 4, the medians are 511 against 487 µs, or 5% more, and a p99 of 71 against 66 ms. The host delayed dceecdca's first run by 180 s of CPU time, and the final code's last by 26 s.

Each row of series 1 and 2 has a slow run, whose cause is not known. Slow runs form larger batches and use less CPU, so only the fast ones compare. In those, the lattice digest and the other fixes of series 2
cost about 20 to 26 µs a payment, or 5%, against dceecdca's one fast run of that series. The zone servers' peak memory was 1,363 to 1,480 MiB, against 1,066 to 1,297.

With wallets and no warm-up, 57911c3d made all 299,598 payments final in each of three runs, with a p99 of 713, 864 and 1,156 ms. dceecdca had 30,015, 717 and 754 ms, and its first run abandoned 3,426.
Both took about 2,420 µs a payment. The figures in docs/performance.md follow a warm-up of 30 s.

    ./nereid bench --clients wallets --zones 8 --shoppers 200000 --merchants 66667 --rate 5000

## Formats and protocols

| What | Version | Before |
| --- | --- | --- |
| The ledger's rules, and its snapshot | 3 and 4 | 2 and 3 |
| The zones' rules | 3 | 2 |
| The peer protocol | 2 to 3 | 2 |
| Both SDKs' stores | 3 | 2 |
| An evidence file that lists debits | 2 | 1 |
| The merchant's database | 2 | 1 |
| A watchtower's index manifest | 4, after one read of its whole history | Earlier |

New files are the ledger's `transfers/` and page file, and a replica's `key-registry`. Replicas of different groups now exchange heartbeats.

The zones' rules have version 3, for a [collision-resistant digest](bugs/bug-state-digest-forgeable.md). The audit proof's version is unchanged.

## Availability

- A key pays from one channel at a time, and a channel's first payment writes a flag and searches the other zones twice. Two that start together can both be refused until one exits.
- If a zone is lost with its watchtowers, a restored key, and any channel's first payment, waits for that zone's fallback instead of its seal. The simulation accepts `not_sent` from such a wallet until then. Every signed payment keeps the bound of 30 s.
- An exit in a fallback waits until the other zones have scanned their links once, and a stale one for a further scan, for at most `F + W` blocks.
- A payment to a zone that has credited nothing for 10 s is refused with `link_down`.
- The ledger refuses deposits that would open more than `max_channels` channels in a zone.
- The merchant server pays nothing after a start until its zone answers.
- A lookup of an unpaid reference is `unknown` for 40 s after a restore or a copy of the store, and so is a payment above the balance.
- While the ledger is down, credit streams and statements wait at a deposit that may be a delivered payment.
- A new leader that does not reach the ledger credits no cross-zone payment until a replica supplies a head as new as its zone's log. Each replica writes its `key-registry` once for each ledger block.
- After a restore of the merchant's database, its queued payments need a retry.
- Once its state exceeds half of its heap, the ledger reads and writes a page file on its event loop.
- Each group replica copies up to 1 GiB of blocks once, and keeps them.
