# Typed calls between gateways and nodes

## The problem

At 15,000 visits a second, 38d83f2c's gateways sent 3.5 peer messages a payment, and zone servers answered each one separately. A message was an HTTP request with its method, path, query and headers,
so the leader's loop split the path, parsed the address and decoded the token from hexadecimal. Each of 48 zones had its own session and heartbeat with each of 32 gateways. A single payment travelled
as a batch of one, which the gateway decoded, encoded again and then converted to JSON.

## Options

| Option | Assessment |
| --- | --- |
| Keep the tunnel, and type only payments and balance reads | Two mechanisms for retries, large results and duplicates |
| One sealed interface of all requests | Every module's routes would be in one type, and each needs its own HTTP code on both sides |
| **An `Operation` constant with codecs and an HTTP binding** | Chosen. A node's `Service` and a gateway's `Routes` use the same parser and renderer |

Rare or very large results, such as the ledger's and the title list, travel as the JSON that the node renders. Converting 43 MB on a gateway's loop would stall its payments.

A gateway is not trusted, and the tunnel had made that simple: it could send only what a client could. The arguments' constructors now hold the range checks, so they run again when a node decodes them.

## What a frame can save

With 32 gateways and 9 groups, each of 288 links carries 104 payments and 230 reads a second. These are calculated for Poisson arrivals, not measured:

| A gateway's policy | Frames a second on a link | Added to a payment |
| --- | --- | --- |
| One for each call | 334 | 0 |
| Everything waits for a tick of 2 ms, as before | 243 | 1 ms |
| Payments leave at once, and reads wait for one or for a tick of 5 ms | About 215 | 0 |
| **The same with 10 ms** | About 180 | 0, and reads wait 3.5 ms each way |

The first guess was that a tick would remove most packets. The links are too many for that: the number of gateway processes matters more than the tick. Reads wait only above 500 items a second,
so an idle network answers as fast as before. That threshold was 2,000 at first. At 18,000 visits a second a gateway had 1,900, held nothing back, and sent 2.7 messages a visit.

## Result

One run each at full size, 30,000 visits a second offered, with other changes in between: gateways sent 0.9 messages a payment with a tick of 5 ms, while starved loops batched by themselves, where 38d83f2c had sent 3.5 at half the rate. The CPU time that this
change saves by itself was not measured.

## Side effects

- A gateway splits a batch into single calls, so a new leader completes it. Before, the response ended and the client resubmitted the rest.
- A subscription whose zone cannot sign waits at the group's leader, so the gateway needs no state for each zone's term.
- A pending outcome now carries the leader's own finality label. The gateway had marked every one as unknown, since a batch has no label for each item.

## Fewer frames

At full size, about 8,000 of a zone server's 11,000 packets a second were on its 32 links to gateways.

| Change | Effect |
| --- | --- |
| A deadline of 10 ms for each frame, instead of a common tick | Calculated: 137 instead of 180 frames a second on a link. Not measured by itself |
| No wait for reads, alternating every 10 s at a third of the full size | 1.6 instead of 1.0 messages a visit, 1.4 more packets and 15 µs more at the gateway. A payment's round trip rose from 12 to 17 ms. So the wait pays |
| A client starts at a gateway in the share of its zone's group | About 40 busy links instead of 288 thin ones at full size. At a third, a gateway still sent 0.6 to 1.0 messages a visit, since each payment left at once |
| A busy link's frames are 2 ms apart, in the commit "Space a busy link's frames by 2 ms" | Reverted. Alternating in one run, zone servers had 6,100 to 7,100 packets a second instead of 6,500 to 7,400. The gateways were overloaded then, and batched by themselves, so it deserves another run |

The shares assume that zones have about equally many clients. Otherwise a busy group's gateways fill first, and reset their excess, which goes to any other. Clients of one public name, and the TypeScript SDK, still spread over all gateways.

## Lost calls

The test of a stream over a link that loses 20% of its messages passed or failed by its seed. Over 60 seeds, the last credit came up to 18 s after the last payment, in steps of 4 s.
A leader gets each call once, so every lost read of a missed page waited for the gateway's timeout, and 36% of the attempts lose a message.

A gateway now repeats its open calls when its session shows a lost message. The same seeds took 4.6 s on average instead of 6.5, and 2 took over 10 s instead of 12; the worst took 15 s.
The rest is the session's own recovery, which takes 2.5 s for each lost update. TCP loses messages only with their connection, and so all at once.
