# Read queues that empty when their cause ends

## Problem

At 48 zones, a cold cluster left 73,044 transfers pending eight minutes after its load had ended. Watchtowers ran all reads in arrival order for up
to 3 s. Callers asked the next watchtower after 300 ms and gave up after 1.2 s, so a full queue did only work that nobody awaited, and the retries kept it full.

## Changes

`ReadOverloadTest` runs on simulated storage whose reads take time. The last column is that test on the earlier servers. The changes were not timed one by one.

| Change | Test | Before |
| --- | --- | --- |
| Priorities, each with one reserved thread; a start deadline in each request; a retry budget | 500 readers of history, and a link that must pull | The payment stays pending |
| A late answer counts for 6 s; a page ends after 100 ms; segments are cached for all peers | Four zones pull 12 blocks at 150 ms a read | Still pending after 30 s |
| The leader's table of recent outcomes | A resubmission with no watchtower in reach | An error |
| A second request after 60 ms; a late answer ends no suspicion | The first watchtower is paused for each read | Above the mean of 20 ms |
| A read costs its records, not its limit | 2,000 empty pages with `limit=1000` | Status 429 |

Rejected on paper: newest-first queues, which starve one link for as long as others pull; and one thread pool for each priority, which leaves threads
idle when only history is read.

## Wrong guesses

- **Deadlines and priorities were not enough.** With them alone the second test still failed. A pull that outlasts its attempt is sent again to the other
  watchtowers, and then to the first. Bounding a page by time, and starting a read only in the first half of its attempt, fixed it.
- That test first passed on the earlier servers too, because its second drop filter replaced the first and no segment was ever lost.
- Audit reports first shared the exits' priority. Anyone can ask for an audit, and its collector drops a report after 500 ms, so they had the original fault. They now have their own.

## The other queues and retries

Read, not measured.

| Queue or retry | Why it does not sustain itself |
| --- | --- |
| Admission | Bounded by 500 ms of work, and refuses before parsing |
| Block retransmission, repair between watchtowers | One window or request in flight, with backoff |
| Restoring a damaged block | One request in flight; a late answer is used |
| Requests to the ledger, every 500 ms | The ledger has no read queue: it drops a request when its few readers are busy. A late answer is used |
| Recipient queries, every 200 ms | Answered from memory, at most 8,192, and they end when the link is down |
| Read tokens, read barriers | Batched, and bounded by the open reads |
| A gateway's requests | At most 16,384 for each zone. A leader gets each once a term. It may execute one after the gateway's timeout of 4 s, but admission bounds that work |
| Subscriptions after a leader change | One update for 4,096 streams, repeated only after 2.5 s of silence |
| Lookups of revoked delegates | Arrival order with no deadline, as in the original fault. But retries join the open lookup, and every answer is cached, so no work is wasted |
| Revocations, snapshot chunks, equivocation checks | At most 1,024, 8 and 1,024; the rest are refused or counted as skipped |
| Payout comparisons | One entry for each exit, and one batch in flight |
| Messages to an unconnected peer | Bounded in bytes and in age |

## On real processes

One run each, on a 32-core VM with a load average near 30 from other jobs, so the times are noisy. None was run at 48 zones, or on the earlier servers.

| Scenario | Result |
| --- | --- |
| `cold-peak --zones 4 --rate 5000`, 12 cores | 8,498/s in the 15 s after the restart, with its backlog; 13,348/s of 15,000 offered; audits within 2 blocks; p99 66 ms afterwards |
| `read-flood --zones 2 --rate 300` | 283/s final beside 2,742 pages and a killed leader; failover 689 ms; audits within 2 blocks |
| `slow-watchtower --zones 2 --rate 300` | No failed read; p90 92 ms, longest 165 ms |

## A surge at 48 zones

    ./nereid bench --zones 48 --shoppers 200000 --merchants 15000 --rate 30000 --surge-rate 200000 --seconds 120 --report report.json

Two commits ran alternately on an otherwise idle 32-core AMD EPYC virtual machine. Both have the changes above, so the columns show the variance and no gain.
The targets were goodput above 80% of capacity, audits under 10 blocks old, and latency back within 10 s of the surge's end.

| Figure | e5268df9 | 624d2405 |
| --- | --- | --- |
| Virtual CPUs' wait for the host's, s | 155; 4; 2 | 30; 3; 2 |
| Final in the worst 5 s before the surge, thousands a second | 29.4; 29.7; 29.7 | 29.6; 29.7; 29.7 |
| Final during the surge, thousands a second | 78; 99; 82 | 80; 90; 98 |
| In its worst and best 5 s | 61-87; 70-116; 56-112 | 59-110; 56-112; 60-113 |
| Declined for backpressure, of 13.8 million | 5.9; 5.7; 6.1 million | 6.2; 6.3; 5.3 million |
| Expired | 858; 0; 0 | 0; 1,389; 0 |
| Resubmissions after `overloaded`, thousands | 721; 592; 624 | 653; 631; 643 |
| p99 of the generator's lateness, s | 23.0; 10.5; 8.3 | 10.0; 8.8; 10.8 |
| Seconds after the surge whose p99 is a miss | 29; 8; 14 | 16; 6; 14 |
| Seconds until the first p99 under 100 ms | Over 30; 9; 14 | 18; 9; 18 |

No outcome was unknown, every balance was right, and every audit verified with a cut at most 2 blocks old. **Recovery met its target in two runs of six.**
Goodput also dips to about half of its peak during the surge, for an unknown reason.

The runs do not separate the servers from the generator. The zones refused work, but the generator, with five event loops and 6 to 7 cores, also ran 8 s or more behind
its schedule, and a late generator extends the surge past its scheduled end. The report has no lateness for each second, which would show by how much.
Not tried: more event loops, or a surge nearer the capacity.

Every run also has several seconds with a p99 of 200 to 900 ms between seconds 21 and 29, before the surge. Their cause was not examined.
