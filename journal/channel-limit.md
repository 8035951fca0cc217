# The channel limit

## Problem

A first payment opens a channel for good, and payments have no fee or minimum. At 25,000 dust payments a second, one wallet would fill a
replica's 2 GiB in about four minutes (computed from 333 bytes a channel), and every restart would load the same state and fail again.

The zone that runs out cannot refuse: once the sender's zone has signed, the transfer must be credited. So the sender's zone has to decide
about a table that it does not have.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| A minimum first payment | The sender's zone would have to know that a payment is the first. The money can also move on to the next new address |
| Close empty channels | Dust is not empty, and a channel's head is what prevents a replay of its first transfer |
| Channels on disk | Moves the bound, and puts a read on the payment path |
| Always ask the recipient's zone | One more round trip for 70% of all payments |
| A full zone publishes a Bloom filter | Megabytes for each pair of zones, and the false positives still open channels without bound |
| A full zone sets a flag, and only then peers ask | What is in flight when the flag is set is up to 100,000 transfers on each of 47 links: 4.7 million channels |
| **An allowance in every link message** | Chosen. It is the flag with a bound |

## Design

A zone below `max_channels` grants each peer half of the limit divided by the number of peers: 10,638 transfers with 48 zones. They count from the
position that the zone had received when it said so, so a lost or stale message cannot extend them. A full zone grants 0. Within the
allowance a transfer costs a comparison and a counter, and a link message 12 more bytes.

Beyond it, `ChannelLimit` holds the transfer until the peer's leader has said whether the recipient exists.

- **It waits before verification**, with the transfers that extend it. Waiting after it would put the successors in `Admission`'s 200 ms hold,
  and ask about a pipeline's recipients one round trip at a time.
- **A new leader starts with no allowance**, so elections leak no channels. The peer's first message grants one.
- **The leader's decision is in the batch**, so replicas need not agree on the limit, and a rolling restart can raise it.
- **The refusal is signed.** An unsigned error would leave the wallet waiting for the transfer's expiry.
- **An answer is advice.** It may come from a deposed leader or an unreleased block. A wrong "absent" refuses one payment, and a wrong "open"
  opens one channel. Neither affects a balance.
- **Answers are not cached.** Only a full zone pays the round trip, and the operator should raise its limit.

A same-zone payment is checked against the applied state, so the uncommitted batches can add up to about 10,000 more channels.

## Checks

`ChannelLimitTest` covers lost answers, leader changes on both sides and the exact overshoot into a silent zone. A quarter of the simulation's seeds
run with a limit of 1, so that every cross-zone payment is looked up. `MaintenanceIT` sets and raises a limit on real processes under load. A zone
with 995,000 channels peaked at 711 MiB resident. The latency and throughput of payments into a full zone were not measured.

## What remains

- Dust still fills a zone, and new customers of that zone then need a deposit or a higher limit. Only a fee or an identity could prevent that.
  A [reserve](fairness.md#dust) has since been added for other senders.
- A zone must consume every ledger event, so a deposit or an exit opens a channel at any count. The ledger's 100 claims a second bound the rate,
  not the total. A public chain would charge for them. The ledger has since got [a limit for deposits](bugs/bug-dust-deposits.md).
- The refusal tells a funded sender that an address has no channel.
