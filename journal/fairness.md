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
| Shedding once a responsive peer lags by 500 ms, beyond what it credits in 200 ms | Built first. A link is ordered, so neighbors waited for that window, and for the hot zone's own queue |
| That, with a shorter window | Not built. Retries arrive in bursts 125 ms apart, so the zone would idle between them |
| **A queue for the hot recipients in front of a short window**, for each destination and the zone itself | Chosen. It needs no message, and a waiting payment costs no verification |

The window is the credit rate times a target latency, plus a constant. The constant makes it grow while the latency is below the target, and gives each
sender an equal share above it. The target follows the lowest latency of the term: an estimate from recent samples would rise with the other senders'
queues. The cost is that a hot merchant is also limited while its zone is slow for another reason, such as a slow disk.

`hot-zone --zones 2 --rate 500`, with the zone's three replicas on one CPU of a 32-core VM whose load average was 10 to 27. The scenario chooses the offer.

| Build | Offered a second | Final a second | Neighbors' p50, p99 in ms | Longest visit from the zone, to it |
| --- | --- | --- | --- | --- |
| Shedding | 32,000 | 7,655 | Not recorded | 1,223, 478 |
| Shedding | 8,000 | 6,656 | 63, 333 | 869, 414 |
| Queue | 32,000 | 9,894 | 38, 182 | 302, 207 |
| Queue | 16,000 | 7,382 | 46, 403 | 864, 340 |

Each p99 is of 108 to 220 payments, and **misses the target of 100 ms**. The JVMs are half a minute old: in a profile of a further run (p50 34, p99 157)
the JIT compilers took a fifth of that CPU.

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

That made a payment of the whole bond impossible, although the first release accepted it. One such payment in 10 minutes now borrows the reserve, and the others wait for
the netting, which took at most two ledger blocks in simulation. Without that interval, one user could make everyone wait in every block.

## Audits

Separate limits for waiting and cached audits would still let one user block all other waiting ones. Requests that arrive within 100 ms now share one read and one
encoding, so they need no limit. Audits of past epochs keep theirs, of 32.

## The window throttled four busy zones

At 100,000 payments a second in four zones, each zone's top merchant counts as hot. The likely mechanism: a cold start marks the zone as congested, the other payments alone keep its
latency above the 25 ms target, and the window shrinks to its constant. Since it then binds, the congestion never ends. The window now spans twice the last interval's lowest latency,
up to four times the target, unless that interval was slow.

| `bench --rate 100000 --warmup-seconds 30 --seconds 15`, alternating on 32 cores | Final a second | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| Before; the host withheld CPU in the first run, which missed 50,683 payments | 65,112; 75,238; 71,049 | 30,016; 6,951; 7,774 | 166; 123; 130 |
| After | 99,537; 89,532; 82,995 | 2,611; 1,986; 3,983 | 132; 119; 116 |

That recovers only part of the regression from the first release, and the rest is not explained. One run of `hot-zone` on a busy machine had 14,476 final a second, and neighbors
at a p50 of 30 ms and a p99 of 342 ms. The longest visit from the zone took 1,321 ms, more than in the earlier runs.

## An equal share

The wider window was replaced by a rule: hot recipients may always have as many payments in flight as all others. A top merchant with a third of its zone's payments should then never wait.
The guess was that this would end the regression. **It did not, and no gain over the wider window is shown.** It stays because it needs no latency estimate. `hot-zone` was not timed again.

| The same command, alternating | Final a second | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| 03deea7 | 99,541; 99,609; 99,505 | 481; 96; 108 | 117; 98; 101 |
| 8686e5ba | 88,659; 99,324; 73,967 | 2,331; 124; 6,640 | 128; 117; 136 |

The result is bimodal, which suggests that a backlog from the cold start sustains itself. The submitter's halved window and the link's limit are the next candidates.
