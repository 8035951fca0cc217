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
