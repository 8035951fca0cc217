# Releases compared

**Question.** Did the redesign or grants slow down a load that an earlier release carried? These model-run benchmarks alternated two commits three times on a 32-core AMD EPYC
virtual machine that ran nothing else. Each cell lists the runs in order, and no report had a violation. "Withheld" is the mean number of cores that waited for the host, over all loads of a run.

**Result.** Grants cost a plain payment at most a few percent. A cold start and the CPU time of four busy zones are worse than before. The warm-ups are shorter than in earlier entries,
so the compilers were probably still working, and the figures cannot be compared with those entries'.

## Grants

The first commit with grants, 5abf66c7, is 36 commits before the one that enables them, and those include the client loop. So two closer pairs were timed, which differ only in grants.
8c8f7e69, which executes splits behind an option, is in neither difference. The code before grants was not timed against the final code.

    ./nereid bench --rate 40000 --warmup-seconds 18 --seconds 12

| Commit | Withheld | Server CPU a payment, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| a0dfd0c2 with 5abf66c7 reverted | 5.3; 0; 0 | 292; 247; 246 | 64; 22; 22 | 1,433; 39; 43 |
| b0f2c212: devices, policies and the feed | 2.7; 0; 0 | 274; 249; 255 | 44; 21; 22 | 285; 39; 41 |
| bfdcf852 | 5.3; 0; 0 | 282; 255; 255 | 72; 22; 21 | 126; 37; 37 |
| 3bea7910: splits accepted, mandates and holds | 2.7; 0; 0 | 250; 260; 254 | 21; 22; 21 | 39; 37; 38 |

Every payment became final. In the undisturbed runs, the latency is unchanged. The first pair's CPU time rose by 1 and 4%, which two runs cannot separate from noise.

## Steady load and a leader's failure: 38d83f2c and 3f058115

The commands are those of [steady load](../docs/performance.md#steady-load) and [leader failure](../docs/performance.md#leader-failure).
The host withheld 7.7, 2.3 and 2.7 cores from the old release, and 4.5, 2.6 and 0.4 from the new one. So only the second runs are comparable in latency.

| Load | Measure | 38d83f2c | 3f058115 |
| --- | --- | --- | --- |
| Wallets, 5,000 a second | Not final | 514; 0; 0 | 0; 0; 0 |
| | p50, ms | 564; 47; 45 | 195; 31; 15 |
| | p99, ms | 1,960; 100; 129 | 3,807; 70; 27 |
| | Server CPU a payment, µs | 1,916; 2,167; 2,196 | 2,011; 2,106; 1,870 |
| | Written a payment, KB | 10.7; 13.8; 13.4 | 9.9; 10.9; 11.2 |
| 48 zones, 30,000 a second | p50, ms | 404; 54; 61 | 115; 41; 29 |
| | p99, ms | 2,057; 328; 483 | 367; 113; 68 |
| | Server CPU a payment, µs | 435; 522; 518 | 528; 553; 584 |
| | Written a payment, KB | 9.4; 10.2; 10.3 | 8.0; 8.5; 8.8 |
| Wallets, a leader killed | Longest stall, ms | 707; 191; 248 | 212; 405; 217 |
| | Slowest payment, ms | 2,047; 364; 470 | 1,305; 5,325; 640 |
| | p99, ms | 1,155; 179; 275 | 404; 3,473; 298 |
| 48 zones, a leader killed | Longest stall, ms | 584; 619; 533 | 439; 484; 331 |
| | Slowest payment, ms | 864; 1,819; 1,099 | 737; 680; 448 |
| | p99, ms | 458; 793; 569 | 372; 396; 164 |

Wallets now wait longer after a leader's failure than their zone stalls: 5.3 s against 0.4 s in the second run. The cause was not measured.

## Cold start and overload: 38d83f2c and 87e117b2

The command is that of [overload](../docs/performance.md#overload). A call benchmark ran before each of the first two runs, and a timeout of 330 s had ended the new release's first one.

| Measure | 38d83f2c | 87e117b2 |
| --- | --- | --- |
| Withheld | 2.9; 2.1; 3.7 | 1.7; 1.7; 2.1 |
| Final a second in the first 5 s | 26,000; 29,700; 29,600 | 27,400; 27,000; 28,000 |
| The worst p99 of the first three seconds, s | 1.2; 0.2; 0.5 | 3.6; 5.1; 1.8 |
| Seconds before the surge in which over 1% missed | 0; 0; 0 | 4; 6; 0 |
| Final a second during the surge | 56,000; 62,000; 65,000 | 59,000; 74,000; 67,000 |
| In its worst 5 s | 36,000; 42,000; 53,000 | 40,000; 66,000; 40,000 |
| Declined, of 9.2 million | 1.3; 4.8; 4.4 million | 1.4; 4.4; 3.4 million |
| Timed out or expired | 2.8 million; 9,000; 0 | 2.2 million; 0; 19,000 |
| p99 of the generator's lateness, s | 30; 17; 18 | 30; 23; 20 |
| From the surge's end until under 1% miss, s | 19; 16; over 20 | Over 20; 18; over 20 |

**The cold start is a regression**, although the host withheld less from the new release. It was not profiled. The 20 s after the surge were too few to measure the recovery.

## The baseline: 163b1ae and 0875792c

The host withheld at most 0.2 cores. Both loads had `--warmup-seconds 20 --seconds 10`.

| Load | Measure | 163b1ae | 0875792c |
| --- | --- | --- | --- |
| `--rate 100000`, 4 zones | Final a second | 31,000; 54,000; 56,000 | 43,000; 61,000; 70,000 |
| | Final, of those offered | All | 68%; 90%; all |
| | p50, s | 21.8; 8.8; 8.0 | 7.6; 5.3; 3.3 |
| | p99, s | 24.3; 10.0; 8.8 | A miss; a miss; 9.0 |
| | Server CPU a payment, µs | 393; 207; 203 | 455; 338; 267 |
| 48 zones, 30,000 a second | p50, ms | One run, which a timeout of 120 s ended before its report | 35; 29; 32 |
| | p99, ms | | 72; 61; 70 |
| | Server CPU a payment, µs | | 622; 624; 631 |

**Neither sustained 100,000 a second, and 0875792c spent more CPU time on a payment.** The CPU time runs until the last outcome, so it includes any backlog of the warm-up.
The cause was mostly [a heap rule that has since been reverted](one-zone.md#the-heaps-target). Without it, two of three runs sustained that rate, for 176 µs. They did not alternate with the baseline.
With a warm-up of 30 s, [03deea7 sustained this load](fairness.md#an-equal-share) at about 100 µs, and 8686e5ba completed 74,000 to 99,000 a second at 117 to 136 µs. Those were not timed again, and the CPU time a payment
is still above the first release's.

## Calls

Each benchmark ran once. `bench calls --chain-length 200000` ran on two machines: 38d83f2c with about 3 cores withheld, and 0875792c with almost none. [Call latency](../docs/call-latency.md) has all the new figures.

| Call, at the larger size | 38d83f2c | New |
| --- | --- | --- |
| Payment: HTTP; Java SDK | 16; 14 ms | 14; 10 ms |
| Balance: HTTP; Java SDK | 6; 14 ms | 5; 10 ms |
| Payout file; statement; `operator fund` | 9.3; 6.2; 6.3 s | 4.7; 5.2; 6.7 s |
| A replica's restart; its CPU time | 3.8; 7.2 s | **4.9; 10.1 s** |
| Closed loop on two zones before a leader is killed, payments a second | 52,000 to 61,000 | **22,000 to 32,000** |
| TypeScript, on 87e117b2: one payment with a reference | 14 ms | 18 ms |
| TypeScript: 1,000 payments with a search for each reference | 1.0 s | **2.7 s** |
| TypeScript: a stream of 20,000 credits | 4.2 s | 5.4 s |

Consecutive reads had come to take 10 ms, because each waited for the leader's next batch of read tokens. 3f058115 lets a lone token skip that wait, and they take 5 ms again. The TypeScript benchmark was not repeated after it.
