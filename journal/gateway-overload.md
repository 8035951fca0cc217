# Overload at a gateway

## The problem

A gateway stopped accepting only while input had waited 10 ms. A visit's payment follows its accept by half a second, so that signal comes too late: the gateway admits a burst at the speed of its handshakes, and the
payments then queue. It served history at any load. At full size, one machine that had lost 1.9 of its 4 cores kept its sixteenth of the visits, and they waited up to 16 s in its backlog.

## The design

One signal decides: the share of time in which the loops do not wait for events, averaged over half a second.

| Option | Assessment |
| --- | --- |
| CPU time | Misses a loop that other tenants or the kernel preempt |
| A timer's lateness | These machines stall for 4 to 15 ms at any load, and shedding would not shorten that |
| The leaders' refusals | One hot zone, or one hostile client, would slow every other zone's visits |
| A rate that grows step by step | Delays a healthy gateway's first seconds. The limit therefore starts only at saturation |

The limit is the recent rate of accepts, times 92% over the saturation. In `AcceptPacerTest`'s model of one loop at three times its capacity, the goodput stays above 90% and the queue below 20 ms.

**Resets or the backlog.** A reset moves a visit to another gateway at once, which is right if one gateway is slow. If all are, each reset costs four packets and comes back, while a full backlog drops one SYN. So a listener
resets what has waited 100 ms, within a budget, and beyond that only waits for 5 s. The first budget was two resets for each admission. At full size on slow hosts, where every gateway was saturated, that allowed
19,000 resets a second, and clients' retries took the packets that payments needed. It is now one for ten admissions, after a burst of 1,024.

## Measured

One run: a single gateway on one core with two spinning processes, on a machine with a load average of 96. The load rose from 200 to 1,500 visits a second for 24 s.

| Measure | Result |
| --- | --- |
| Successful responses a second | 2,500 to 4,100 throughout, with no decline |
| Saturation | 50 to 94%, oscillating |
| An admitted payment's time in the gateway, over the whole run | p50 50 ms, p99 281 ms. A read of `/metrics` took 2 to 22 ms before, and 13 to 133 ms during the surge |
| Back to normal | 14 s after the end, when the generator's waiting visits were served |

**This misses the targets of twice the usual p99 and of 5 s.** The capacity was not measured by itself, and the offered load was nearer to twice than three times it. With nowhere else to go, reset clients backed off for
up to 19 s, so a network's only gateway no longer resets.

A second run had no spinning processes and no resets, and slowed the gateway with `-XX:TieredStopAtLevel=1 -XX:-Inline` on one core that other jobs shared, at a load average of 75. The generator dropped the visits that it
could not start. The load rose from 200 to 1,500 a second for 20 s.

| Measure | Result |
| --- | --- |
| Successful responses a second | 2,260 and 2,480 in the first 4 s, then 1,520 to 2,140. If the start shows the capacity, the goodput was about 72%, which **misses 90%** |
| An admitted payment's time in the gateway, over the whole run | p50 21 ms, p99 459 ms. Every admitted visit became final |
| Back to normal | Within 4 s |

The saturation swung between 65 and 93%. Whether the pacer undershoots, or two loops and their workers on one shared core cost more than one loop, was not separated. That needs an idle machine.

With one loop instead of two, the same run had a p99 of 70 ms, but only 380 to 1,250 responses a second. The load average had risen to 126, so the two runs cannot be compared, and the default stays at two.

## The question for separate machines

Does admitting the newest connection first, paced by the measured queueing delay, end the lasting overload, and what do batched handshakes, one loop and the polling each gain? Loopback has neither the cost of a packet nor a queue in the path.
