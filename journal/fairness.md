# Shares of a zone's limits

## Problem

Every limit of a zone was first come, first served. A CPU-limited zone with 12,000 inbound payments a second finalized none of its own shoppers' for 15 s.
One user could fill the refusal table, take the whole net debit cap or all 32 audit requests, and close a zone to new customers in 80 s at no cost.

All the fixes are leader policy. The batch already carries the leader's refusals, so no execution rule or stored format changes. The cost is that a new leader
starts its counts again. Only the chosen options were built.

## A hot merchant

The recipient's zone can refuse nothing, so the sender's must shed.

| Option | Verdict |
| --- | --- |
| The recipient serves its own shoppers first | The link's backlog then grows without bound, and neighbors wait in it |
| The recipient grants each sender a rate | It must estimate its capacity and divide it among 47 links |
| A window at all times | It would cap a burst on a healthy link, and shed during every failover |
| **A window once a responsive peer lags by 500 ms**, sized by what it credits in 200 ms | Chosen. It needs no message. The largest recipients are shed first |

One run of `hot-zone --zones 2 --rate 500`, with the zone's three replicas on one CPU of a busy 32-core VM: 32,000/s were offered and 6,141/s became
final, against 10,971/s at an offer of 16,000. The slowest payment of its own shopper took 726 ms, and the slowest to a neighbor 464 ms. A link is
ordered, so neighbors wait for the window's 200 ms. A p99 of 100 ms for them needs a window that follows the link's base latency.

## Dust

Keys are free and money circulates, so neither a minimum amount nor a quota for each sender suffices: every new channel is a new sender, and can pass
the same money on. A rate for the whole zone is taken by whoever asks fastest. A deposit is the one thing that a sender cannot make within the zone, and it opens
a channel at any count already. So a sender with a deposit has its own share, and all others have one together.

The reserve lies above `max_channels`, so no payment that used to succeed is refused. It takes half of the room that was kept for transfers in flight, and the
heap that a limit needs is unchanged. Someone who makes thousands of deposits can still use it up.

## The net debit cap

A payment of the whole bond leaves nothing to share, so the last sixteenth is reserved, and the largest cross-zone payment is now about 15/16 of the bond. Holding
other payments until the next netting would keep that, and make them wait up to ten seconds. The first version compared only the applied outflow with the
reserve, which a pipeline of small payments within one batch would have passed. It now counts the sender's proposed amounts.

## Audits

Separate limits for waiting and cached audits would still let one user block all other waiting ones. Requests that arrive within 100 ms now share one read and one
encoding, so they need no limit. Audits of past epochs keep theirs, of 32.
