# CPU per payment

`baseline` is commit 163b1aeafb81ebbfa53751c013594b0c63991d05, the first that made a payment final on real processes. Its figures are in the
first row below. All runs in the first table are `./nereid bench --rate 100000 --warmup-seconds 20 --seconds 20` on an otherwise idle 32-core
AMD EPYC virtual machine, three each, alternating with the neighbouring row. One signature verification took 43 µs.

| Commit | Change | Server µs a payment | Final/s | p99, ms |
| --- | --- | --- | --- | --- |
| `baseline` | | 161, 163, 283 | 86,000, 77,000, 32,000 | 4,900, 7,600, 33,000 |
| c19ebed | Generated codecs, one hash per credit state, reused buffers, wider batches, overload control | 120, 124, 130 | all | 256, 195, 215 |
| e8d6a88 | Smaller batches, smaller heap steps | 147, 157, 173 | all | 180, 327, 1,042 |
| e8d6a88 with huge pages | `-XX:+UseTransparentHugePages` alone | 134, 136, 141 | all | 121, 122, 148 |

Only the huge pages were measured by themselves. The third row was a step back in CPU, taken for latency, and it paid only with the fourth.

## Codecs

Encodings are derived from record declarations, so that about 200 types need no hand-written reader and writer and cannot be non-canonical.
The first version called method handles. Encoding was 11% of a leader's samples and decoding 16% of a watchtower's, with every field boxed,
and it was far slower before C2 had compiled it, which at 100 batches a second takes minutes. `RecordCodecGenerator` emits the straight-line
class instead. In the next profile encoding was 5% of a leader.

On 8-core machines the change showed no gain in CPU per payment (299 against 297 µs, single runs). Those machines lost 5% or more of their
time to other tenants, and JIT compilation was still a third of the CPU after 25 s. They were abandoned for A/B measurements.

## Where the time goes

From async-profiler at 50,000/s over 4 zones, on a loaded machine, in µs a payment:

| Part | µs |
| --- | --- |
| Signature batches, 1.7 a payment | 25 |
| Leader's event loop: execute 4.6, encode 2.9, sockets and TLS about 5, the rest flat | 22 |
| Two followers | 21 |
| Three watchtowers: decode, hash and index 10, sockets and TLS 8, disk 7 | 26 |
| Leader's syncs and collector | 6 |
| JIT compilers, still running after 25 s | 11 |

Nothing but signatures is above 5%. The six copies of each payment (three replicas execute it, three watchtowers re-hash and index it) are
half the cost, and are what the design requires.

## Collector and memory

| Setting, 260,000 channels at 4,000/s a zone | Peak resident, MiB |
| --- | --- |
| G1, young generation 64 MiB, `GCTimeRatio=4`, native heap trimming | 393-456 |
| Parallel, young generation 64 MiB | 520-690, with young pauses up to 40 ms |

The live heap is about 125 MiB. G1 grows by a fifth of the uncommitted heap at a time, which with a 2 GiB limit took replicas to 770-1,050 MiB
at 100,000/s; with `G1ExpandByPercentOfAvailable=3` and smaller batches, five of six runs stayed below 570 MiB. The serial collector used less memory at low load (326 against 566 MiB) and the same
CPU within noise, but its full collections would stop a leader for long enough to risk an election. Huge pages looked useless on the noisy
machines (303 against 297 µs) and saved 14% on the quiet one.

## Next

Move receipt and block encoding off the leader's event loop, which is about 60% busy at 25,000/s and makes every stage queue. Store a
same-zone transfer once per block instead of twice.
