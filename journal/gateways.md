# Gateways and the wallet workload

With one connection for each shopper, a leader's single event loop did every TLS handshake, JSON conversion and stream. Gateways take that
work. `bench --clients wallets` measures it. All figures below are single runs on AMD EPYC virtual machines whose hosts have other tenants.

## The cost of a visit

A visit is one full handshake, one payment, 2.2 reads and one credit on a stream.

| Setting | CPU a visit | Note |
| --- | --- | --- |
| 8 loops on a shared 8-core machine, 1,000 a second | 1,942 µs | Netty compressed the certificate at each handshake, for 3.9%. Now off |
| Its own 4 cores, 12,000 streams, 1,500 a second | 1,090 and 1,230 µs | p50 18 ms, p99 44 to 48 ms, with one zone |
| The same with X25519 alone and 3 loops | 930 µs | p99 104 ms. It gives up the post-quantum key exchange; see below |
| 8 cores, one process for payers and four for 50,000 streams | 2.5 to 2.7 cores | At 3,750 visits a second offered, in a run that the generators overloaded |

The profile is flat. BoringSSL takes 33%, system calls 23%, and Jackson 9%. Warm, Jackson decodes a submission in 10 µs and encodes a
receipt in 9 µs, so a transcoder between the binary form and JSON [came only later](#fewer-packets-and-less-code-for-each).

Wake-ups and context switches were about 10%, and each request was its own packet to a leader. Above 2,000 requests a second the core loop
therefore polls every 2 ms. **Its gain is not measured**: in both runs of the comparison one generator missed its start.

## The roofline of a visit

| Work, on a warm core | µs |
| --- | --- |
| The handshake with P-256, measured in memory | 110 to 150 |
| 17 packets to the payer, 2 to the merchant, and the socket; the prototype's figure for the kernel | about 100 |
| JSON for a submission, a receipt, a credit and two views, from the figures above | about 35 |

That is under 300 µs. A gateway that serves 1,000 visits a second on a busy 32-core VM takes 1,400, and each part of its profile is inflated alike: writing one
credit to a stream costs 190 µs on a loop that wakes for it alone. One saturated core serves about 1,050 visits a second. The likely cause is cold caches and shared
cores, but the VM has no performance counters to confirm it.

## Each change by itself

Five gateways with different settings shared one run of 5,000 visits a second and 66,667 streams on a quiet 32-core VM, so they saw the same noise. Each row is one run.

| Change | µs a visit, before and after | Verdict |
| --- | --- | --- |
| P-256 instead of X25519MLKEM768, in memory on a busy machine | Server 272-292 to 109-151, client 464-529 to 151-211; 3,250 bytes to 1,000 | Kept, for the Java SDK only. X25519 took 154-170 and 222-229 |
| As few loops as the load needs, instead of four | 1,631 to 1,452 | Kept |
| Sleeping between polls for 1 ms, or for 2 ms | 1,452 to 1,426; 1,399 to 1,314 | Deleted: a payment crosses these loops four times |
| The JVM's default inlining | 1,399 to 1,328 | Not kept: it triples the compiler's work at a cold start |
| G1 with 288 MB young instead of 96 | The same. Pauses of 15-18 ms every 3 s instead of 12-14 ms every second | Not kept |
| ZGC | 1,399 to 1,497, with no such pauses | Kept, for the p99 |

P-256 gives up secrecy against a future quantum computer for the SDK's own traffic. Browsers keep the hybrid, and a system property restores it.

A visit now has 17.4 packets on its own connection. The client's first data acknowledges the SYN, its first request travels with the end of the handshake, and its
`close_notify` with the FIN. These changes were not timed by themselves. `SslHandler`'s own code is about 12% of the profile, which did not justify calling BoringSSL
directly.

The generator spent 30% of its CPU in ZGC, because each TLS engine had a finalizer. With reference-counted engines its collector takes 35 µs a visit instead of 440.

## Collapse at 30,000 visits a second

Three runs offered 30,000 a second at once to 48 zones, with 400,000 merchants listening. The zone servers had idle cores in each.

| Gateway machines | Generators | Change | Result |
| --- | --- | --- | --- |
| 8 of 8 cores | 16 | | 27,000 a second after 6 s, falling to 9,000. Half of the payments stayed unknown |
| 8 of 8 cores | 24, larger heaps | | Almost none final after the first 35 s |
| 16 of 4 cores | 24 | The three below | 12,700 a second over the run, 7,000 at its end, and none unknown |

The first guess was the generators, whose loops and collectors were saturated. More of them made it worse. These machines send their traffic
through a user-space tunnel, which on a gateway machine reached a whole core and dropped packets. With 4 cores, the gateways took 1.8,
other tenants 0.65, and the tunnel most of the rest. The product then kept the overload alive:

- At its connection limit a gateway evicted the longest idle connection, which belonged to a shopper between two requests. It now refuses
  the new connection before the handshake, and also while input waits over 250 ms for its loop.
- After a failure the SDK tried every other gateway without delay, with a handshake each. It now backs off after two.
- The generator opened visits without bound. Above 8,000 it now counts a payment as a miss.

These were changed together with the machines, so their own gains are unknown. Goodput under this overload is still far below the capacity.

## Overload and restarts

These are single runs on a quiet 32-core VM that also ran the generator and 8 zones. One further series was discarded, because the host took a quarter of the CPU.

A gateway that refused connections above 250 ms of queueing got them back at once. It now stops accepting above 10 ms, so they wait in the kernel. Goodput is
the visits admitted a second while the generator is at its limit of open visits; all of them became final. Each gateway had one core.

| Build | Gateways | Capacity | Offered | Goodput |
| --- | --- | --- | --- | --- |
| Refusing, with the hybrid key exchange | 1 | Not measured | 4,500 | 712 |
| Waiting in the kernel, with P-256 | 1 | About 1,100 | 4,500 | 969 |
| The same | 4 | | 8,000 | 3,953 |
| Also no second connection to a slow server, and a longer backoff; another VM | 1 | 1,300, at a p99 of 117 ms | 3,900 | 1,092 |

The second connection came from the SDK's question whether the zone was sealed, after 2 s of waiting.

Every node was killed and restarted at 4,000 visits a second with 60,000 streams. The first two runs ended after 50 s, so they do not show what the last change gains.

| Build | Result |
| --- | --- |
| Merchants retry a page read every 200 ms | 5,192 streams had reopened, and no payment became final in the 48 s after the kill |
| They reopen the stream after a random 0 to 5 s | 19,718 streams, and 121 payments. Gateways spent 15 cores, and had heard no leader after 26 s |
| A new gateway also holds a stream until its zone is back | All streams after 49 s, and the p99 below 100 ms after 50 s, except for one later second at 469 ms |

Most of that time is the start of 12 JVMs on a saturated machine: in a smaller run on a busy one, the last zone led after about 30 s.

| Fault, at the same load | Result |
| --- | --- |
| A gateway with 10,000 streams is killed; they reconnect within 50 ms | All back in 2.0 s. Over 14 s, all payers' p99 was 457 ms |
| The same, spread over 2 s | 2.6 s and 316 ms. The cause of the rest is not known; the merchants' handshakes share the machine |
| A leader's server is stopped, or killed | The slowest payment took 718 ms, or 1,109 ms. No stream closed |

## Beside nginx, and an idle stream

On one core each at 500 visits a second, a gateway took 1,160 µs a visit, and nginx 1.22 took 1,260 as a TLS proxy in front of two gateways. The saturated gateway took 760.
nginx has no such figure: it collapsed when offered 800 a second. By default that version does not offer TLS 1.3 to an upstream, so the documented configuration failed.

With 12,000 idle streams, each took 9.3 KB of live heap and 8.8 KB of native memory. The kernel's structures add 4 KB, by their slab sizes. ZGC's resident heap
grew by 25 KB a stream, garbage included.

## Other wrong guesses

- A merchant first read a page and then opened its stream, which doubled the connections and filled the descriptors. The stream now catches up by itself.
- When a zone was slow, every wallet asked whether it was sealed, and overloaded the ledger. A gateway now shares one read of the head among its waiting clients.
- A client whose gateway failed moved to the next in the list, so one neighbor would inherit all its streams. Each client now has its own order.

## Collectors on zone servers

With batching clients at 30,000 a second, G1 paused a server for 15 to 20 ms every 350 ms, and the run had a p50 of 43 ms and a p99 of 107 ms from a cold
start. A later build with ZGC and 4 GiB heaps had 36 and 74 ms, warm. The runs differ in too much to decide, and such heaps would take 45 GiB in all, so G1 stays.

## Against the first release

The one-machine batching command of [the performance page](../docs/performance.md) ran on 03deea7 and 70a908f alternately. The release had a p99 of
197, 185 and 688 ms at 738, 750 and 704 µs a payment. Groups had 75, 82 and 85 ms at 541, 548 and 564 µs.

## At full size again

After these changes, 16 gateway machines of 4 cores and 18 generators ran 12.4 million channels with 400,000 merchants listening.

- **30,000 a second** still collapsed, to about 8,000. On a gateway machine the three processes took 1.6 cores, the tunnel and the kernel 1.7, and other tenants 0.6.
  The zone servers took one core each and decided a payment in 29 to 36 ms. Letting connections wait in the kernel did not prevent this collapse.
- **20,000 a second** reached about 18,500. Three generators spent 6.5 to 10 ms of CPU a visit, against 2.2 for the fastest, and 7.5% of the payments were misses.
  Whether their hosts or their gateways were slow is not known. One final payment was never verified by its merchant.

That payment was not reproduced. The SDK checks each credit's sequence and hash, so only a stream's last credit can be missing, and tests now lose that one on
either link. The benchmark waited 30 s for it, although a merchant replaces a silent connection after 45 s. It now waits a minute.

## Fewer packets, and less code for each

The figures from here on are from 7 cores of a busy 32-core VM, which also ran the zones and the generator.

A capture showed two avoidable costs. After one response that took over 40 ms, the server's kernel acknowledged every later request in a packet of its own, so a visit
to an overloaded gateway took 20 packets. A close took three. The server now resumes delayed acknowledgements after each response, and the Java SDK closes with one reset.
A visit without such a delay has 12.4 packets, of which one is a pure acknowledgement. A credit still has two.

Three builds shared each of two runs, at 500 visits a second each.

| Build | Gateway's µs a visit |
| --- | --- |
| Before | 1,055; 1,099 |
| Fewer packets, and BoringSSL without `SslHandler`; not timed apart | 973; 1,025 |
| Also JSON straight from the binary form | 943; 960 |

One saturated core then served about 1,700 visits a second at 580 µs. At 1,300 a second, BoringSSL was 28% of the profile, the kernel 25%, Netty's channels, buffers and HTTP codec
20%, and JSON 5%. io_uring and a single loop for clients and peers were not tried, and nginx was not measured again. At that rate on 8 zones, serving the gateway's requests took 5% of a
zone server and history 6% of a watchtower, apart from signatures and sockets. Most of the rest was the fixed cost of a round, so the reads were left alone.

## A saturated network path

An `htb` class limited all of a gateway's packets to 20,000 a second, with a queue of 500. That carries about 1,000 visits a second, and 3,000 were offered.

The collapse had a cause in the SDK: after 3 s of waiting, every wallet read the ledger's head to see whether its zone was sealed. That took a second connection and, at 48 zones,
47 KB. It now asks only after a refusal, or after a minute. The test had two zones, so its head was small.

| Build, one run each | Final a second | Balance read's p99 |
| --- | --- | --- |
| Before this section and the last | 352 | Not recorded |
| **With their changes** | 718 | 26 s |
| Also paced, in the commit "Try pacing a gateway's new connections by its path's delay" | 534 | 2 s |

The goodput of about 70% **misses the target of 80%**. The pacer probed the ledger and three watchtowers, and lowered the rate of new connections while all four were 10 ms late.

- With the others waiting in the kernel, on a path of 8,000 packets a second, nothing became final. Their retransmitted SYNs filled the path, and the accepted ones had timed out.
- They then waited in user space, newest first, and the SDK delayed its retries at random. Retransmissions fell from 12,000 a second to a few hundred, but each
  waiting connection still cost five packets and the limit oscillated. On a saturated core it also served fewer visits, about 1,400 against 1,700. It was reverted.

## Other payers during a mass reconnection

One of three gateways, with 3,000 streams, was killed at 600 visits a second. Its sockets closed after 71 to 88 ms, and all payers' p99 over 10 s was 163 and 193 ms.
In the 2 s of the reconnection the shared cores were saturated: the benchmark's merchants took 3.3 s of CPU, the gateways' stream loops 1.2 s, and the zones' loops waited
3.0 s for a core while running for 1.3 s. Less inlining in the merchants' process left the p99 at 190 ms, and was not kept. Separate machines were not measured.

## Thirty thousand visits a second

With fewer packets, cheaper TLS and no read of the ledger's head from a slow gateway, the load that had collapsed to 8,000 a second was sustained once
([figures](../docs/performance.md#wallets)). The hosts were new, and there were 26 generators instead of 18 and 32 gateways instead of 48, so the code's own share of that is not known.
A typical second had a p99 of 180 to 340 ms. The last three had 1 to 2 s, for an unknown reason.

A second run on the same network was overloaded from its warm-up on. Two watchtowers lost 0.8 and 1.3 cores to other tenants, and each of the three wrote about 90 MB/s; they are the
likely bottleneck, but were not profiled. Zone servers, watchtowers and the ledger took 16.3 cores. Nine of the 26 reports and the gateways' CPU times were lost by releasing their machines too early,
so neither the merchants' side nor the balances were checked. Of 1,373,949 payments in the other reports, 133,733 met the generator's limit and 41,925 expired. One gateway machine's processes were killed
20 s before the end. About a sixteenth of the streams reconnected, as expected, but the overload hides what that cost.
