# The load generator

**Problem.** Latency runs from the scheduled send, so every delay of the generator is charged to the cluster. It has to sign
and verify 100,000 payments a second on a few cores, and know what every balance must be afterwards.

All figures are single runs on 4 zones, on a 32-core AMD EPYC virtual machine that other jobs kept at a load average of 25
to 80. They rank the options; they are not capacity figures.

## The collector

The first choice was ZGC with its default sizing, on the guess that short pauses were all that mattered. At only 10,000/s
the generator's lateness had a p99 of 4.1 s, and its RSS was 5.9 GB (16.8 GB at 80,000/s). The heap kept growing, and touching
a new page is slow on this machine. At 20,000/s, on one running cluster:

| Collector, pre-touched | Lateness p99 | Longest safepoint | Peak RSS |
| --- | --- | --- | --- |
| G1, 2 GB initial, 512 MB young | 918 ms | 975 ms, while it grew the heap | 5.9 GB |
| Generational Shenandoah, 2 GB soft limit | 2.8 ms | 10 ms | 6.1 GB |
| ZGC, 1 GB soft limit | 1.0 ms | 16 ms | 1.3 GB |

The launcher uses ZGC with a pre-touched 2 GB and the same soft limit. The generator raises the limit by 200 bytes an account.

## One owner of the accounts

Independent shards in one process would need each other's receipts, since a trace row spends what other senders paid. So one
loop owns the accounts, worker threads sign and verify, and further loops carry the zones' requests. With a single loop for
everything, 60,000/s took 57 us a payment in all, of which 12 us were on the loop: a ceiling near 80,000/s, and a lateness p99 of
364 ms. Three changes followed from its profile. They were not timed one by one; the shares are of JFR samples before the change.

- The requests moved to their own loop (15% of the loop's samples for encoding and sending, and the socket reads).
- A transfer that goes straight to final skips the set of debited transfers (its caller had 15%).
- `Hash.equals` is written out. The generated method ran through method handles: 8% of the loop's samples and 25% of the
  workers' Java samples, mostly in the cache of verified headers.

Afterwards 50,000/s on 1,000,000 accounts took 2.9 cores. The ceiling is not measured yet, since the cluster saturated first.

## Retries under overload

The gateway first kept up to 32,768 transfers in flight per zone, whatever the answers. At 100,000/s offered to a saturated
cluster, leaders changed, and the gateway made 3.9 million resubmissions in 30 s. It now halves its window when a zone says
"overloaded" and grows it by one for every four outcomes. The same overload was not run again; a milder one (50,000/s) had
34,000 resubmissions for 900,000 payments.

## Traces

If a sender absorbs every credit that it knows of, a row that a sequential replay refuses can be paid from a later row that
happened to finish first. So the trace is replayed sequentially when it is loaded, and each row carries the income of the rows
before it. A row absorbs at most that, and waits for it only if it would be unfunded otherwise. Nothing is pipelined on an
unfunded row, and after a refusal a sender's pipeline restarts from a depth of 1, since each refusal voids all that follows it.

## Unknown outcomes

Giving up on one transfer leaves its sender's head unknown, which would need a read and a wait for its expiry. Instead the driver
resubmits until the zone decides, which it can always do after `expires_at`. Only the end of the run makes an outcome unknown,
and the balance check then accepts either end of that payment.
