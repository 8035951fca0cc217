# One busy loop at the edge

## The problem

At full size a visit cost a gateway 849 µs after the [typed calls](gateway-calls.md): 620 on the client loops, 105 on the core loop and 90 on the stream loop. Threads waited for a core as long as they ran, so each of a
payment's hand-offs between loops also cost latency. A handshake ran as soon as its packet was read, ahead of any payment behind it in the same poll.

## Measurements

Gateways with different builds shared each run, behind 2 or 4 zones, on 8 cores that other builds and tests used too. The load average of the 32-core machine was 58 to 131, so every loop ran in bursts of
scheduler time slices. **These runs do not show that the new layout is cheaper.** Each row is one run, in µs a visit without the compiler.

| Visits a second each; load | Separate loops | Core loop first, handshakes on workers | Core loop first, handshakes inline | Note |
| --- | --- | --- | --- | --- |
| 550; 58 | 928 | 1,231 | | That build spread connections over two loops above 70% |
| 410; 80 | Lost | 808 | 744 | Not yet compiled. With a 1 ms poll and handshakes every 5 ms: 818 |
| 560; 131 | 485 | 579 | 500 | The first loop was preempted for most of its time, so a third went to the second |

- **Two half-busy loops cost a third more than one.** The first balancer gave each active loop an equal share, and the extra cost then kept the second one active. Now each loop takes connections until it is 85% busy,
  and the next gets only the rest. Busy time includes preemption, since a starved loop queues as a full one does.
- **A worker for each handshake costs 60 to 80 µs**, for two wake-ups and cold caches. The loop now runs up to two handshakes itself, after the iteration's input, tasks and writes, and passes more to workers in batches.
  A busy loop collects more in each iteration, so it offloads by itself. A payment can so wait for two handshakes, about 0.3 ms with a P-256 key.
- **Polling once a millisecond could not be measured here**: the starved loops woke under 450 times a second anyway, and a run at 615 visits a second gave 756 µs with it and 724 without. It is on above 15% utilization,
  because a prototype gained 51 µs by it, and because loops at full size were idle half of the time. It adds about 1 ms to a payment.

| JVM, 810 visits a second each, load 101 | µs a visit |
| --- | --- |
| ZGC with less inlining, while JFR recorded | 504 |
| **ZGC with the default inlining** | 457 |
| Generational Shenandoah | 569 |

JFR inflates the first row. An [earlier run](gateways.md#each-change-by-itself) found 5% for the inlining. ZGC's longest pause was 0.04 ms, with no allocation stall, in the one log that was read.

## Not measured by themselves

HTTP/1.1 responses are built as one buffer without Netty's header objects, and a handshake issues one session ticket instead of two. The sweep for timeouts had copied all connections twice a second, for 4.8% of the Java
samples at full size, and now skips the streams. Encoding a credit in a nested buffer had been 12% of the allocated bytes.

The certificate cannot be set once for a context: netty-tcnative refuses that with BoringSSL.

## At full size

Single runs of the merged loop. The first two were before the polling, on hosts that lost up to 2.3 of 4 cores, where one signature verification took 38 to 45 µs instead of 30.

| Offered a second | µs a visit | Threads waiting for a core | Packets a visit |
| --- | --- | --- | --- |
| 18,000 | 1,088 | 0.7 | 24 |
| 30,000, which collapsed | 1,100 | 4.2 | 29 |
| 30,000, all final, in a later run with the polling, the 10 ms tick, fewer resets and changes to the SDK | 812 | 2.0 | 22 |

**The target of 600 µs is missed, and the hosts' noise exceeds the difference from 849 µs.** All include the connections that clients opened twice.

## What remains

The profile is flat: compiled Java 39%, the kernel 23%, BoringSSL 23%, the JVM 8% and libc 6%. Within Java, parsing a submission is 10% and converting results to JSON 9%.

A capture at 18,000 a second had, for each visit, 12 packets that it needs, 2.7 delayed acknowledgements, 2 on streams and over 3 to peers. A kernel sends an acknowledgement of its own for every request whose answer takes
over 40 ms, and Linux cannot raise that limit, so those fall only with the latency. Keep-alives of 400,000 streams add 1.3 packets a visit at 30,000 a second.

## The busiest merchant's stream

At 5,000 credits a second it fell 27 s behind. It buffered 1,024 credits, which is 200 ms, and then read one page of 500 for each round trip of over 100 ms, so it could not catch up. Many of those pages also failed.
It now buffers 8,192 and reads four pages at a time. This was derived from the limits, and not reproduced on one machine.

## On separate machines

The question was which of these settings pay once packets cost what they do at full size. Five machines of 4 cores ran two gateways each, at 940 visits a second and 12,500 streams a gateway. A signature check took 43 to 53 µs.
Variants shared a machine, or alternated every 10 s. Each row is one run, in µs a visit without the compiler.

| Variant | Without; with | Verdict |
| --- | --- | --- |
| Polling once a millisecond, alternating, on four machines | 745; 722. 690; 677. 699; 665. 691; 677. The tunnel's share did not change | Deleted: 20 µs for a millisecond of each payment. A run with bursty arrivals had shown no gain |
| Admitting connections every 4 ms | 693; 685 | Kept: the handshakes then go to a worker, and the loop takes 464 instead of 509 |
| Every 10 ms instead | 824; 853 | No |
| A second loop, which stayed unused | 649; 649 | One loop for two cores. In an overload the second had taken 0.25 cores, with 4.5 threads waiting for one |
| Less inlining | 660; 720 | No |
| Generational Shenandoah | 735; 802 | No |
| Netty with `Unsafe`; its pooled allocator; ordinary object headers; no trimming and a larger initial heap | 745; 740. 690; 674. 699; 700. 691; 705 | No: within the noise |

A small response is now written at once, without the accounting for unsent bytes. Delayed acknowledgements are restored only after a slow exchange, and connections inherit `SO_KEEPALIVE`. These were not timed by themselves.

A visit takes **610 to 800 µs, by host, which misses the target of 600**. The profile stays flat: the handshake's first flight is 175 µs, nearly all of it P-256 arithmetic, and sending responses 80. The client's Finished with the session ticket
takes about 30, which is as much as a resumption saves. Parsing and writing JSON are 30 together.

| Packets of a visit, at its gateway | Estimated |
| --- | --- |
| Handshake, requests, responses and the reset | 11.4 |
| The client's delayed acknowledgement, while it waits to pay | 1 |
| Streams, with keep-alives after 35 s of silence instead of every 20 s | About 2 |
| Other nodes | About 1.9 |
| The gateway's delayed acknowledgements | 0.1 while payments take under 40 ms, and up to 3 |
| **Measured** | 16.4 to 19, against 22 |

## A stream at 20,000 credits a second

Batching clients paid one merchant at that rate, with a p99 of 110 ms at the payers. In two runs the merchant's new JVM fell behind within seconds, turned to pages, and lagged by up to 17 s. It verified 6,000 to 19,000 credits a second at first, and 24,000 to 41,000 later.
Its loop was up to 60% busy. Whether its compiler, the pages or the gateway limited it was not separated, and a warm merchant was not measured.

A stream now buffers 24,576 credits, since 8,192 were 0.4 s at that rate, and pages are barely faster than the credits arrive. That was derived from the limits, and not measured.

## The warm-up

It had fetched `/v1/time` and converted samples for 5 s, so routes, calls and streams were compiled under the first load. It now sends whole visits to a private gateway in the same process, whose peers answer with samples.
In the first 10 s of 400 visits a second on one core, a visit took 2,540 µs with the compiler after no warm-up, and 1,170 after one of 60 s; one run each. The compiler was not idle by then, so the warm-up ends after 30 s.
It stops when clients come, so it does nothing for a restart at the peak.

## Thread priorities and affinity

Two loops that ran for 0.9 of a core together also waited 0.6 for one, on machines with 1.2 idle cores. The guess was that handshake workers took their cores. Mostly the tunnel does: its priority is higher, and the loops were preempted 3,200 to 3,900 times a second.
Five machines alternated these settings every 2.5 s, at 1,875 visits a second each. The cells are means of the machines' medians.

| Setting | The loops' wait, cores | Their timers' lateness, ms | Round trip to the leader, ms |
| --- | --- | --- | --- |
| None | 0.60 | 0.81 | 6.0 |
| Workers at nice 5 and `SCHED_BATCH` | 0.58 | 0.85 | 6.2 |
| The same, and loops with a time slice of 0.1 ms | 0.62 | 1.09 | 6.7 |
| The same, and loops with `SCHED_BATCH` | 0.59 | 0.79 | 5.8 |
| The same, and each process on two cores | 0.50 | 0.76 | 6.1 |
| Workers with `SCHED_IDLE` | 0.49 | 0.69 | 5.8 |
| The same, and each loop on its own core | 0.38 | 0.57 | 5.6 |

None is used. The best gains 0.4 ms, and beside other busy programs a thread with `SCHED_IDLE` can starve for seconds, and hold up a safepoint.
One process a machine would halve the compiling and some peer frames, but 25,000 streams exceed these machines' 20,000 descriptors a process.

## Allocator and collector options

The two gateways of each of five machines differed in these options, for 50 s at 940 visits a second. The figures are µs a visit.

| Option | Measured on | Without; with | Verdict |
| --- | --- | --- | --- |
| glibc's `tcache_count=1024` and `hugetlb=1` | The handshake workers; the loop | 182; 182. 476; 471 | No |
| `-XX:-ZProactive` | The collector | 21; 15, with single values from 5 to 38 | No |

A visit still takes 730 µs in all, against the target of 600. No Java method has over 2.2% of the process. The kernel has 25% and BoringSSL 37%, so removing a third of the Java code's time would give 650.

## Compressing the busiest merchant's frames

In a full-size profile of one gateway, compressing frames of credits had a quarter of 734 Java samples, and `ByteBuffer.hashCode` alone 9%. The compressor hashed each value twice, byte by byte. It now hashes the last four bytes.
Side by side, with an equivalent prototype, a page of 1,557 bytes takes 2.96, 3.07 and 3.24 µs against 5.00, 5.25 and 5.22, with the same output. That helps the gateways of busy merchants, and each page of history by a few µs, so it does not move the mean toward 600.
The generator's profile had nothing as cheap: verification has a third of its Java samples, and the rest is flat.
