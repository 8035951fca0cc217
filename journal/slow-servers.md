# Moving leaders off a slow server

## Problem

Each group sends or receives about a fifth of all payments, so one starved leader sets the whole network's p99. The [first attempt](tail-latency.md#moving-a-leader-off-a-slow-host-built-not-kept)
used the hypervisor's steal time, and made 29 handovers in 270 s.

## Options

| Signal | Verdict |
| --- | --- |
| Steal time | It comes in bursts, and misses slow disks, CPU quotas and other processes. |
| Commit latency | Not built. Only the leader has one, so there is nothing to compare it with. |
| The replica's sync time and tick lateness, against its followers' | Built first. With 48 zones on one 32-core machine at a load average of 50 to 96, groups handed over, and their successors did so again within 4 s: a leading loop is always slower than a following one. |
| The same, against the slowest replica of each follower's server | Chosen. Every server leads a group, so leaders are compared with leaders. One run of the same benchmark, at a load average of 33, had no handover, and one at 42 had one, during its start. |

A wrong guess: that a loop which gets over half a core is the only one slowed by its own load. That test stays, for a hot or cold leader on a healthy
machine, but on a saturated machine no loop gets half a core.

## Hysteresis

- The threshold is three times the peer's time plus 10 ms, in windows of 500 ms. A slow window adds one to a score and any other subtracts one; the leader leaves at 5.
- A starved server looks healthy once it only follows. So it keeps reporting its time as a leader for 1, then 8, then 60 minutes.
- That report once kept a starved leader in place: in the third round of `slow-server`, both followers were still reporting their earlier faults, and p99 stayed at 257 ms.
  A leader outside its own backoff now falls back on their current times. Three replicas that are all slow as leaders hand over three times, and then stop.
- No replica counts itself as slow in its first 30 s. In a cold start at 30,000 payments a second on separate machines, every leader was 50 to 400 ms late from compiling,
  and one group changed its leader four times in 11 s. That run was not repeated with this rule. A hung disk still causes a handover.
- The preferred replica returns only after 30 s without a slow report.

In `RaftLogTest`, on virtual time, a leader with 100 ms syncs or paused for 80 ms of every 100 is replaced within 4 s. A leader that is slow for 1.5 s,
or together with its peers, stays. On real processes, one run of `chaos --scenario slow-server --zones 8` had a p99 of 50 ms from 5 s after its faults.

## Circles and piles

On three servers of 4 cores, one server won all three first elections. Funding the accounts then saturated it, with service times of 450 to 850 ms, and its groups moved on together, twice. After 15 s all three servers were in their backoff, and one led two groups for another 90 s.
A step to 45,000 payments a second did the same, and almost nothing was final for 15 s. Under `chaos overload`, on one machine, each zone's leadership went round its three replicas.

The wrong guess was that a loop below half a core is not slow from its own load. Its workers and its server's other leaders take cores too.

| Change | Against |
| --- | --- |
| A process that uses half of its cores is busy | Saturation by its own workers |
| An idle thread's lateness must be over twice the peer's plus 0.5 ms, unless the disk is the cause | A loop that is late from its own queue |
| One handover a second for a server; guests leave first; the successor leads the fewest groups | Groups that move together |
| The preferred replica takes over after 2 s, if a server leads several groups in its first 30 s | The first pile |

With all but the second, a run on other hosts had each group at its own server 14 s after the start, and no handover afterwards. That included funding, and a step from nothing to 40,000 payments a second with half of them to one merchant.
The interval was 3 s in those runs. `slow-server` then found a server whose second leader left after the 5 s that it allows.
At full size, two of nine servers handed over. They had lost 2.1 and 1.0 cores.

**A more sensitive rule was not built.** In 5 minutes on six machines, other tenants took a core or more in three episodes of about 20 s. An idle thread was then only 0.6 to 1.5 ms late, against 0.2, while the leader's stages tripled.
But a server with two leaders had 0.4 to 0.9 of its 4 cores idle at full size, so a move would gain little until a leader costs less.

## Limits

A server that is slow a second time within its backoff keeps its leaders while both peers are in theirs.
A slow watchtower is not covered; two of three suffice.
