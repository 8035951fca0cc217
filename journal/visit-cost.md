# What a visit costs its generator

The generator of `bench --clients wallets` took 1,840 µs of CPU a visit, as much as the servers, and its waits count as latency.
The aim was 1,000 µs, with no shortcut that a wallet or a merchant could not take, other than sharing a process.

**The aim was missed, and the total did not measurably fall.** Some parts got cheaper, and the scheduling that protects payments cost about as much.

All local figures are from a 32-core VM with a load average of 50 to 140. Its speed changed by up to half between runs, so each run also lists the gateways' CPU as a yardstick.
The load was 1,000 visits a second, to 48 zones with 6,000 merchants.

| Alternating runs | Generator, µs a payment | Gateways, µs a payment |
| --- | --- | --- |
| 38d83f2c | 1,966; 1,540; 1,615 | 1,062; 740; 769 |
| Now | 1,536; 1,768; 1,696 | 835; 941; 758 |

At full size it took 1,868 µs at 30,000 a second, 2,304 on worse hosts while retries overloaded the gateways, and 1,941 with all the changes below.

## Where it goes

One profile of each, in µs a visit. The second ran on a slower machine, as BoringSSL's row shows.

| Part | 38d83f2c | Now |
| --- | --- | --- |
| BoringSSL | 315 | 354 |
| Ed25519, at the payer and the merchant | 223 | 257 |
| JSON | 160 | 198 |
| Certificate validation | 60 | 9 |
| Collector | 91 | 53 |
| The kernel's part of waiting for events | 40 | 87 |
| Compiler, 45 s after the start | 45 | 105 |
| Other system calls, Netty, the SDK and the engine | 793 | 932 |

The profile is flat, and every part runs on cold caches: a receipt decodes in 7 to 10 µs in a loop, and a credit of that size in 63 here. So removing instructions gains little.
An overloaded generator, whose loops never sleep, took 1,350 µs.

## Changes

| Change | Gain by itself |
| --- | --- |
| A server's chain is validated once for each host, and then only its dates | 50 to 90 µs |
| The genesis keys are derived once, and the clock's servers listed on first use | Up to 36 µs, which was the client's construction |
| A prepared constructor handle, cached readers and a cheaper address check in JSON | A warm receipt takes 7.2, 7.4 and 11.8 µs against 9.8, 10.0 and 10.3, and allocates 11.5 KB against 15. Not visible in the profile |
| Timers of a second or more share ticks of 50 ms | Meant for the merchants' check of each stream every 2 s. Their collector took 4 to 44 µs against 79 to 108; not separated from the other changes |
| Starts share ticks of 10 ms | Not measured alone |
| Visits keep their own times, and the engine passes work 20 ms ahead | No hand-off between threads is in a latency. It adds timers, and probably the waits above |
| Handshakes and history checks run one at a time, between due work | At 1,500 a second, verification's p99 was 4 ms against 1,343, in single runs with load averages of 52 and 80 |
| The zones' key tables for a payer's two headers | None: 78 µs against 74. Reverted |

## What failed

- **Choosing the number of loops by CPU time alone.** A loop that waits for a core looks idle, so the generator used too few, and 3 to 11% of the payments became final. A backlog of starts now adds loops too.
- **One queue for starts and handshakes.** Under a backlog, a started visit's handshake waited behind thousands of starts and timed out. Starts now come last.
- **Six loops in each of two processes on six cores**, and then at most three: with six, 8.5 threads waited for a core. With two, at 562 visits a second on hosts that lost a third of their CPU,
  two shards fell 19 s behind beside idle cores. The limit is now a loop for each 230 visits a second. With it, the worst shard's lateness had a p99 of 202 ms at 30,000 a second, and that of all shards 28 ms.
- **The busiest merchant on one thread.** It caught up at about 7,700 credits a second while it was paid 5,000. It now verifies on workers, as the SDK does elsewhere.
  That the thread was the limit is a guess, since its pages were also being refused. In the last full-size run its median was 209 ms, and its payers' 202.

## What is left

Netty's `SslHandler` creates two exceptions at each close, for 25 µs, and with its engine takes about 50 more. The gateways' handler that calls BoringSSL directly has neither.
Beyond that, only busier loops would warm the caches, and they would add latency.
