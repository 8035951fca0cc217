# The latency of an idle cluster

## Problem

One cross-zone payment on an idle cluster should have a p50 of 8 ms. It had 17 to 20 ms on a new cluster, and just over 8 ms after load.

Figures are the p50, in ms, of [a trace of 313 payments](../journal/first-release-performance.md#an-idle-cluster) on 32-core virtual machines, a new one for each
batch of runs. A star marks a run in which the virtual CPUs waited over 20 s in all for the host's. Such runs can take twice as long, so only
large differences mean anything.

## Floor and breakdown

| In sequence | Floor, ms |
| --- | --- |
| 4 syncs at [0.2 ms](durable-log.md#pre-filling) | 0.8 |
| 12 messages, assuming 0.05 ms for each send and wake-up | 0.6 |
| About 10 signatures made or verified, at up to 0.043 ms | 0.4 |
| Total | 1.8 |

Means from the leaders' metrics late in the trace, in ms, as the range of three runs:

| Stage | New cluster, before | New cluster, after | After load, before | After load, after |
| --- | --- | --- | --- | --- |
| Verify, twice | 0.28 to 0.34 | 0.15 to 0.25 | 0.14 to 0.15 | 0.14 |
| Commit, twice | 2.3 to 2.6 | 1.3 to 1.4 | 1.0 to 1.1 | 1.1 to 1.2 |
| Of which from a log append to its sync | 1.3 to 1.5 | 0.9 | 0.7 | 0.7 to 0.8 |
| Release, twice | 2.3 to 2.7 | 1.3 to 1.7 | 1.2 to 1.3 | 1.3 |
| From a submission's arrival to its receipt | 11.7 to 13.9 | 6.2 to 7.0 | 5.3 to 5.9 | 5.4 to 5.8 |
| The client's p50 over the whole trace | 16.9 to 19.8 | 7.3 to 7.8 | 8.1 to 8.8 | 5.7 to 6.4 |

So there were two gaps. Code that runs once for each batch needs 200 calls to leave the interpreter and about 2,000 to reach C2, which is minutes
at this rate. And the load generator is a new JVM in every run, so even after load about 3 ms were outside the servers.

What remains is flat. A scheduler trace on a busy machine, with the logs in memory, showed about 35 wake-ups of 0.04 to 0.2 ms, each followed by 0.1 to
1 ms of work. I attribute that to cold caches after a virtual CPU has idled, and did not measure the misses.

## Compilation

Single runs, one cluster at a time. The generator has lowered thresholds too, except in the first row.

| Nodes' thresholds for C1; C2 | New cluster | Nodes' CPU-s by the end |
| --- | --- | --- |
| 200; 1,500, as deployed | 21.5* | 85 |
| 8; 1,500 | 14.4 | 83 |
| 8; 100 | 13.3*, 15.3* | 123, 110 |
| 8; no C2 | 11.2 | 58 |
| C1 at the first call (`-Xcomp`); no C2. The start takes 17 s | 13.1 | 89 |
| 4; 30 for Nereid and Netty, and 20; 150 for the JDK | 10.3*, 10.7* | 185, 188 |
| **8; 24, whatever the length of the compile queues** | 8.2*, 8.1* | 178, 202 |
| That, with 9 compiler threads instead of 3 | 9.7*, 7.8 | 246, 206 |

The last three rows and the run of 15.3 ms also have the changes to the pacer and the generator below.

### An ahead-of-time cache with method profiles

Commit a032787 has it. JDK 25 stores no profiles if an incubator module is in the boot layer, so the vector module must be loaded later, through an
internal API. The training run needs 15 s of payments and makes a cache of 68 MB. Three clusters ran at the same time on 10 cores each:

| Nodes | New cluster | Nodes' CPU-s by the end |
| --- | --- | --- |
| The cache without its profiles | 21.8 | 87 |
| With profiles | 16.6 | 81 |
| That, with the compilation policy consulted every 2 to 8 calls | 14.4 | 120 |
| Another batch: profiles, thresholds of 8 and 100, no delay for trained methods | 9.7 | 200 |
| That, with `AOTCompileEagerly` | 8.7 | 219 |
| No profiles, thresholds of 8 and 24 | 9.1 | 199 |

I expected the profiles to replace low thresholds. But a trained method still waits for the policy's next call, and then in C1 code until all
classes that its training compilation used are initialized. In one pair the third row was also slower after load: 7.5 against 6.3 ms without profiles.
Thresholds alone gain as much, so the cache was reverted.

### What the chosen thresholds cost

| Case, alternating runs | As deployed | 8; 24 |
| --- | --- | --- |
| `nereid dev` until ready | 3.5 to 3.9 s, 31 to 36 CPU-s | 4.4 to 4.5 s, 78 to 82 CPU-s |
| A follower with 260,000 channels, from its start until it has caught up, on 4 cores of a busy machine | 3.2, 2.1, 2.2, 2.9 s | 4.0, 4.0, 3.4, 4.7 s |
| Its peak resident memory 8 s later | 353 to 373 MiB | 378 to 396 MiB |
| 100,000 payments a second after 30 s of warm-up: server µs a payment | 122*, 115*, 113* | 114*, 105*, 110 |
| Their p99, ms | 155*, 174*, 160* | 148*, 114*, 128 |

I feared that profiles of 24 calls would slow a busy zone. They did not, though the host took less time from those runs, so no gain is shown either.
The restart loses most of its margin to 5 s, and a crowded machine cannot spare the CPU. So only `nereid dev` uses these thresholds, given two cores
for each node, and the load generator, given 16 cores. A deployed node's traffic compiles its code anyway.

## Other changes

| Change | Result | Adopted |
| --- | --- | --- |
| No spacing of batches below 100 signatures a second | 10.2 to 9.5 in one pair, with C1 only and the logs in memory, on 4 cores | Yes |
| The generator signs and verifies without workers | 12.7 against 12.8, at the same time: no gain shown while it was cold. After load, all the generator's changes and the pacer's together gain 2 ms | Yes, for a lone payment |
| One event loop in the generator at a low rate | Two wake-ups fewer. Not measured by itself | Yes |
| The sync on the event loop, without the two hand-offs | 12.9 against 12.0, at the same time | No. A slow disk would also stop heartbeats |
| The event loop polls for 3 ms after it starts a sync | 19.7 against 12.0. My guess is that the woken thread was queued on the polling one's core | No |
| No watermark, so that a sync writes one block: an upper bound for that idea | 12.6 against 12.0 | No |
| No vector verifier | 10.0 against 9.4 | No |
| `AlwaysPreTouch` | 14.3* against 13.8*, and 511 MiB resident | No |

`O_DIRECT` and `O_DSYNC` were [measured earlier](payment-cost.md#not-adopted).

## Result

| Alternating runs | New cluster | After load |
| --- | --- | --- |
| Before (91fa5b1) | 18.4, 16.9, 19.8 | 8.8, 8.2, 8.1 |
| That, with all adopted changes | 7.8, 7.6, 7.3 | 6.1, 5.7, 6.4 |
| On a busier host: 91fa5b1 with only the thresholds | 15.4*, 11.4, 7.4 | |
| There: bcc8b9f, with all changes | 14.6*, 11.3*, 8.3 | |
| There: bcc8b9f, with default thresholds in the generator | 15.6*, 8.1*, 10.3 | |

On a new cluster the thresholds are the whole visible gain. The first quarter of the trace still has a p50 of 17 to 19 ms, while the compilers work.

## Not built

A warm-up of each process on a throwaway network in memory. It is the only option here that would prepare a follower for leading, so the
[slow first second of a new leader](tail-latency.md#failover-with-48-zones) remains. The effect of low thresholds on it was not measured. Every
node would compile the code of all roles, and profiles from a substitute transport and disk would be wrong for the real ones.
