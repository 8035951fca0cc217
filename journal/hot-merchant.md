# The hot merchant

## Problem

One channel receives 5,000 payments a second from all zones, yet a state has one successor. If each payer had to name the merchant's head,
the channel would take one payment per round trip, about 100 a second, and the merchant could never sign a refund in time.

## Options

Only the last was built; the others fail on arithmetic.

| Option | Verdict |
| --- | --- |
| Payers extend the merchant's state chain | One payment per round trip |
| The merchant signs for a batch of incoming payments | Finality then needs the merchant online, and a fourth signature |
| Several sub-channels per merchant | Divides the problem by a constant, and multiplies the merchant's exits |
| A second chain that only the zone writes | Chosen. A credit is one row update and two hashes in the state machine, and the owner's next state absorbs any prefix of the credits |

## What else had to hold

- **The merchant's own payments pipeline.** At 200 to 1,000 a second and 10 to 20 ms each, several are in flight on one chain, on different
  HTTP connections. Failing the early arrivals with `unknown_prior_state` would turn every reordering into a retry, so `Admission` holds a
  transfer for 200 ms under the hash that it waits for, and admits it in the same batch as its predecessor.
- **Absorbing is a range, not a head.** A transfer names any `credit_total` between its prior state's and the credit chain's. Naming the head
  would fail whenever a credit arrived during the round trip, which is always.
- **Arrivals outrank submissions.** A batch takes up to 2,048 arriving transfers and 1,024 submissions, and the first link rotates. Arrivals
  are already irrevocable, so shedding applies only to new submissions.
- **A history page of a busy sender always ends in a pending debit.** A read that waited until its page had none would never finish. The
  retry keeps the page's length.

The measured figures are in docs/performance.md.

## The merchant's stream

At full size that merchant verified 50 to 130 ms after its payers at the median, and once fell 18 s behind. Alone at 20,000 credits a second, it lagged by up to 17 s.

**The long lags were a trap in the SDK**, found by reading and not reproduced. A feed that was 5 s behind, or held 1,000 unpolled or 16,000 unverified records, closed its stream and turned to pages. A busy gateway refused pages first, and the SDK then waited up to 16 s.
Through a gateway, a feed now keeps its stream. It holds up to 32 MiB undecoded, and beyond that reopens the stream when it has caught up.

| Encoding | Verdict |
| --- | --- |
| Lines of JSON | About 3,100 bytes a credit. Still the default of the API |
| A general compressor | Not built. Hashes do not compress, and its length can leak a secret |
| **Frames that hold a page** | About 600 bytes. The gateway copies the leader's bytes, and shares headers and hashes from 8 credits on. That threshold is a guess: a single credit has little to share |
| Several batches in verification at once | Not built. The four workers were only 17% busy each at 20,000 a second |

The question for separate machines was whether the encoding explains the median. Each row is one model-run run of 25 or 30 s, in this order, on a third of the full size without AVX-512. Every payment was final.

| Load | Encoding | Payers' p50; p99, ms | Merchant's p50; p99, ms | Its loop; its workers, cores | Stream, MB/s |
| --- | --- | --- | --- | --- | --- |
| Wallets, 5,000 of 8,000 a second | Frames | 45; 95 | 48; 93 | 0.08; 0.29 | 2.8 |
| The same, while other tenants took up to 1.5 cores of a gateway | Lines | 49; 529 | 52; 439 | 0.14; 0.30 | 15.5 |
| Batches, 20,000 of 22,000 a second | Frames | 155; 4,465 | 180; 4,440 | 0.16; 0.68 | 11 |

**It does not, at this size**: both encodings were 3 ms behind the payers. The full size's gateways were saturated, and its generators lost up to 2.5 cores, so the guess is that JSON mattered only there. In the last row the zone refused payers as overloaded, and the stream kept up.

On an idle 32-core machine, one run of `bench --clients stream --zones 16 --shoppers 200000 --merchants 1000 --rate 22000 --hot-rate 20000` with 25 s of warm-up had a p50 and p99 of 23 and 37 ms at the payers, and 26 and 43 at the merchant.
The merchant took 0.8 of a core, and its gateway 9 µs a payment.
