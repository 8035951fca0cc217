# One fair queue and one delay limit

## Problem

Admission had five controllers: the zone's queue, its unreleased submissions, each link, the hot recipients' window and their waiting queue. Each had its own interval, threshold and notion of congestion, and
three earlier bugs were in the estimate of the usual latency. A payment that had waited 1.5 s was shed. At full size, the busiest merchants' zone answered `overloaded` 82 times a second at half the target rate.
Which limit did that was not recorded. One candidate is the window of 1,024 submissions, which a single release of over 250 ms switched on.

## Options

| Option | Verdict |
| --- | --- |
| A fixed share for each recipient, and no window | No estimate at all, but one merchant and two zones get 64 payments for each round trip |
| A window at all times | A pipeline of 1,000 payments to one recipient would take four round trips on an idle link |
| Admit while the oldest payment in flight is young, as CoDel does | The whole waiting queue enters whenever the gate opens |
| The recipient's zone reports that its CPU is saturated | Its leader is idle while it waits for saturated followers or watchtowers |
| A target from the lowest latency of the term, or of uncongested times | The earlier design. A zone that turns slower throttles its busiest merchant for as long as it stays slow |
| A target from the lowest recent latency | The senders' own queue raises it in every period |
| **That, and all senders close their windows together for 250 ms of every 4 s**, as BBR probes its round trip | Chosen. They agree on the moment by the time of day, without a message |

Wrong clocks make the probes less effective, so the target can rise toward the delay limit. They affect nothing else.

Every queue's limit is now one exponentially decayed count of its completions. It decays only at a completion, so a failover does not shrink it.

`DestinationWindowTest` runs the window against a model of a zone, with a latency of 10 ms and 10,000 payments a second. Offered three times that for two minutes, the latency stays under 35 ms, and the goodput above 95%.
After the latency rises from 5 to 70 ms for good, the full rate is back within 12 s.

## A stall and an overload

Any wait used to make the next probe close the window, so one stall of 200 ms could hold a busy merchant back for 250 ms more. Probes now start once the waits have lasted a second.

From then on the window is also smaller: 1.5 times the lowest latency instead of twice, less 24 of the recipient's 32 payments. In `hot-zone`, the four senders' shares alone were 17 ms of the zone's work.

| `hot-zone` with its defaults, on 32 cores | Neighbors' p50, ms | Their p99, ms | Final a second |
| --- | --- | --- | --- |
| Before the smaller window; one run, on a busier host | 58 | 150 | 7,500 |
| With it | 23; 26; 24 | 70; 67; 57 | 9,365; 10,895; 9,965 |

The two parts were not measured alone. **It may have a cost.** In one of three runs of `--pattern all`, the host withheld CPU time and the usual latency tripled. The seconds in which one merchant received 20,000 payments then had a p99 of up to 1.9 s.
The window is the likely cause, since the lowest latency lags such a change by 5 s.

## What stays

The shares of the net debit cap, the channel limit and the refusal table are caps on money and state, and are unchanged. So is the delayed `overloaded`, which [overload](overload.md) needed.

## On real processes

One run each, on shared cores at a load average of 30 to 100, unless it says idle.

| Scenario | Result |
| --- | --- |
| `hot-zone`, on eight idle CPUs | Passed, which no earlier build had |
| `hot-zone` | The neighbors' p50 and p99 were 57 and 147 ms, at 13,000 final payments a second. **That misses the limit of 100** |
| The same, with 70% of the window | 36 and 140 ms, at 3,800 a second, in a run that was slow before the fault too. The compilers took about 30% of the zone's CPU. Not adopted |
| `overload --zones 2 --seconds 10 --seed 77112` | **Failed.** Goodput was 8,264 a second without backpressure and 11,245 with it, against a best phase of 14,665. The last nine phases ranged from 9,972 to 12,758, so the second is within the noise, and the first is not. [Earlier builds](overload.md#why-the-scenarios-results-varied) missed it too, and none ran beside this one |

In a profile of clients without backoff on cold JVMs, parsing submissions and shedding them took about 4% of the zone replicas' CPU time, so that is an unlikely cause.
