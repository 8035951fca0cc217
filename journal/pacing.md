# Pacing batches

## Problem

A batch costs two log messages, three block messages, six syncs, a signature and three verifications of it, whatever its size. With 4 zones at
625 payments/s each, the servers used 1,830 µs a payment after two minutes of warm-up: about 5 ms a batch, over six processes. The profile was
flat: a third kernel (sends, syncs, wake-ups), and the rest code that runs with cold caches. Only the batch rate changes that cost, and every
millisecond between batches adds one to the mean latency of a cross-zone payment and two to its tail.

## Options

| Interval between batches | Result |
| --- | --- |
| The mean time from proposal to release | 190 batches/s a zone on one machine. `baseline` |
| 1.5 times that | 48 zones on separate machines at 30,000/s: p50 42 ms, p99 89-114 ms by generator. The latency there is network and sync time, so zones with idle cores waited 10-24 ms between batches |
| 3 ms plus 10 times the timers' mean lateness | Lateness measures CPU contention directly. 4 zones at 100,000/s on one machine: p99 195-256 ms. The lateness came from the leader's own large batches, so the interval rose until batches hit their size limit |
| The same, capped at the time that 400 signatures take to arrive | Chosen. 48 zones at 30,000/s: p50 28-33 ms, p99 88-103 ms. 4 zones at 100,000/s: p50 73-169 ms against 91-123 ms before, and 157 µs a payment against 124 |

The last change was measured together with smaller heap steps and the checkpoint slices, and at different times on a shared host, so its own
effect is not isolated. It did not show a clear gain until huge pages removed some of the leader's load (payment-cost.md).

Punctual timers on a machine with spare cores gave a busy zone a batch every 3 ms, and each costs about 3.5 ms of CPU. The interval is now at
least 3 ms plus 0.28 µs for each signature a second, up to 16 ms, and the cap is 280 signatures. [CPU per payment](payment-cost.md#each-change)
has the runs.

## A sweep that proved little

During one run at 48 zones the rule was switched every 15 s. Median of the per-second p99, in ms, for one generator:

| 1.5 x latency | 2 ms | 4 ms | 7 ms | 3 ms + 10 x lateness | 0.5 x latency | 1.5 x latency | 4 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 105 | 121 | 117 | 85 | 80 | 74 | 74 | 71 |

The same setting gave 105 and 74, so JIT warm-up and the hosts' other tenants outweighed the rule. One thing was clear: at a 2-4 ms interval,
syncs on the busiest hosts went from about 3 ms to 7-10 ms.

## Not tried

- An interval proportional to 1/sqrt(rate), the classic optimum for a fixed cost per batch. It would shorten the hot zone's interval, which
  was 31 ms on a contended host and set the tail of the whole network.

Later changes are in [tail latency](tail-latency.md#pacing-with-48-zones) and [many zones](many-zones.md#larger-batches-for-more-links).
