# What a visit costs its generator

The generator of `bench --clients wallets` took 1,840 µs of CPU a visit, as much as the servers, and its waits count as latency.
The aim was 1,000 µs, with no shortcut that a wallet or a merchant could not take, other than sharing a process.

**The aim is missed.** The first changes below gained nothing measurable in total. [Replacing whole layers](#replacing-layers) then gained about 30%, to 1,230 to 1,860 µs on hosts where a visit had taken 1,880 to 2,420.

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

## Replacing layers

If every part runs on cold caches, its cost follows the amount of code that it touches. So each general library on the path gave way to a small piece of code, in the SDK itself.

| Was | Is | Share of the visits' process, before and after |
| --- | --- | --- |
| Jackson | `JsonTranscoder` reads the servers' own layout into the binary encoding, and leaves any other input to Jackson. Gateways parse submissions with it too | Decoding 4.8% and 3.0%, of which the pages are binary in both |
| `SslHandler` and its `SSLEngine` | The gateways' `BoringSslHandler`, which now serves both ends. The JDK still validates the chain, but it matches a host name only for an engine, so `ChainValidator` does that | The close alone 3.0% and 0.8% |
| Netty's HTTP codec | One pre-encoded head, and `HttpResponseReader` | Not separated; the new reader takes 1.7% |
| A timer of the loop for each timeout | `CoarseTimers`, and one timer in 42 s for an idle stream | The timer queue 2.9%, and under 0.7% |
| Loops for the peak of the load, and two for the merchants | Loops for its mean | Not separated |

The shares are from one profile each, on different hosts, and the first was of an overloaded run. They show directions, and not each change's gain.

A shared machine could not decide the total, so three builds ran side by side on ten generator machines of 6 cores, against one network of 16 zones. Each offered 600 visits a second for 40 s after 45 s of warm-up, and held 8,000 streams. Every payment became final.

| Build | µs a visit on each machine, merchants included | Mean | The payer's median lateness plus verification, ms |
| --- | --- | --- | --- |
| 9484a0e2 | 1,879; 2,122; 2,423 | 2,141 | 0.3; 0.5; 0.9 |
| **bf6637d0** | 1,234; 1,399; 1,862 | 1,498 | 0.2; 0.3; 0.4 |
| The same, polling once a millisecond | 1,385; 1,483; 1,847; 1,884 | 1,650 | 0.8 to 0.9 |

This is one run, and the hosts differ by as much as the builds. Polling in ticks shows no gain and adds latency, so it was dropped. An earlier run of the same kind is void: the profiler wrote into the merchants' pipe.

At 937 visits a second each, ten machines of a later run took 1,072 to 1,594 µs, with a median of 1,434. Its busiest merchant verified 37 ms after its payers, against 1 ms in the run above, and that is not explained.

**A wrong key.** The first `ChainValidator` cached by host alone, so two gateways of one machine replaced each other's chain, for 2% of the CPU.

## Packets

The client's side is at its minimum: SYN, ClientHello with the first acknowledgement, Finished with the first request, two more requests, and one reset. Its one bare acknowledgement is for the first read, 500 ms before the payment,
without which the gateway would retransmit after 200 ms. A capture shows those 12 packets in both directions, one more if the payment takes over 40 ms, and two for a page.

## What is left

Of the visits' process, the TLS handshake's native code takes about 22%, Ed25519 14%, sockets and waiting for events in the kernel about 25%, and the engine 5%. With the merchant's three signatures, that alone is about 1,000 µs on these hosts.
Checking many visits' signatures in one batch would be cheaper, but separate phones could not do it. They could not share [the validated chain](../docs/benchmark.md#wallets) either.
