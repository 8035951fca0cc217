# Leaving a slow gateway

At full size, the whole tail was one gateway machine that had lost 1.9 of its 4 cores. It still got a sixteenth of the visits, and their connections took up to 16 s.
The mean of the slowest 1% of payments had 16.3 s of `connection`, and 0.2 s of everything else. The SDK left a gateway only after a failure, or 5 s of silence.

| Rule | Result, in one full-size run each |
| --- | --- |
| None | 99.3% final at 30,000 a second, and a payer's p99 of 17 s |
| Ask the next gateway too if the first *answer* takes 150 ms. After a reset, try two others at once, and then back off from 25 ms | On worse hosts. At 18,000 a second a sixth of the visits hedged, since the answer includes the zone's latency. At 30,000, gateways reset 19,000 connections a second, and the median was 2.9 s |
| **Ask it only if the *handshake* has no answer in 200 ms. After a reset, try one other at once, and then wait 0.5, 1 and 2 s, or up to twice that** | On noisy hosts, every payment was final at 30,000 a second, with a median of 207 ms and a p99 of 2.9 s. The slowest 1% had 1.3 s of `connection`. 284,000 connections lost a hedge, and 46,000 first reads were disconnected, against 1.3 million. The servers had changed too |

- The losing connection is reset as soon as the other answers. Otherwise a network that is slow everywhere would do two handshakes for each visit.
- A client whose own timer is late, or that has the server's answer in its queue, does not hedge. Late generators had hedged three times as often as the others.
- The rule for resets has [since changed](gateway-overload.md#admission-by-iterations-and-by-the-peers-load).
- A reset used to count as an outage, after which a waiting client reads the ledger's head to look for a seal. It now counts as an overload.
- On a link whose handshake takes over 200 ms, a new client opens a second connection in vain, and a third beyond 1 s.

## A gateway that goes silent

A connected gateway that stopped cost a call 5 s, and the submitter 8 s, which was [all of a lost site's failover](lost-site.md). Silence alone does not tell a lost gateway from one that waits for a zone.

| Option | Result |
| --- | --- |
| The gateway sends `102 Processing` while it waits | At first not built, since `fetch` does not show it and proxies differ. It is now [sent on request](#hedging-only-without-a-sign-of-life) |
| The submitter moves after 400 ms of silence | Rejected by reasoning. An election silences a live gateway for longer, and the next one may be in the lost site |
| **The submitter asks the same gateway for its time, and moves if that is unanswered too** | Every zone paid again after 208, 530 and 790 ms, in one run of `lost-site` on 4 shared cores |
| A probe for each wallet after 150 ms | Rejected. It needs a second handshake exactly when latency is high, so a single request waits 1 s first |
| **Other calls are hedged once, after 1.4 s** | 1.5 s in the tests of both SDKs |

With a random order, two gateways of the lost site are neighbours for a ninth of the clients, so the order alternates between sites.

A stream's lag is its credits' arrival less their block's time, compared with the least so far, so a wrong device clock cancels out. A merchant's first credit has nothing to compare with. An idle stream now has one timer in 42 s instead of one every 2 s.

## What retries add to an overload

| Source | Bound |
| --- | --- |
| A handshake that is held | Two connections in the first second, and then one in 5 s. The gateway [admits the newest first](gateway-overload.md), so those that wait cost it no handshake |
| A slow answer | None while the gateway reports progress. Otherwise one hedge a call. A lost hedge doubles the delay, so a client whose answers all take 4.5 s hedges twice in all (`HedgingTest`) |
| `overloaded` | No hedge, and at most one request in 2 s after the first few |
| A shed page | Was 14 requests in 30 s, or 2.8 for each visit while all pages are shed. Now about 7 |

## Hedging only without a sign of life

On a saturated 32-core machine, about 100,000 visits of a run tried a second gateway. A client cannot know whether the others are faster, and a gateway can, so the gateway now [decides who leaves](gateway-overload.md). The client only detects silence.

| Change | Its own effect |
| --- | --- |
| The hedge at 200 ms needs an unanswered SYN. An accepted connection waits 1 s | In a run of 350,000 visits, 19,552 hedged with nine zone servers, and 453 with three. There was no run without it on that machine |
| `102 Processing` every 700 ms, for a Java client that asks | A slow answer from a live gateway causes no hedge and no probe (`HedgingTest`). A gateway that is cut off from the zones but not from the client now costs 4 s instead of 1.4 |
| A stream's frame says when the next is due: after four of its recent gaps | A busy merchant continues elsewhere within 4 s instead of 44 (`SilentGatewayTest`). With Poisson arrivals, under 2% of its credits should cause a keep-alive. An idle one still takes 42 s |
| A keep-alive every few seconds for all | Rejected: 400,000 streams would need 160,000 packets a second at 5 s |

## Backing off

A refused call came back after the server's hint, typically 100 ms, or after its own backoff, which reached a second only at the eighth failure. Each refusal now doubles the hint, up to 2 s.
A fixed number of retries was rejected: callers rely on a call that either succeeds or lasts its timeout.

One local run offered 7,000 visits and 300 cold pages a second to a network that usually had 500, with the second rule above. 2,569 a second became final, the admitted payments' p99 was 873 ms against 82,
and it was normal 3 s after the end. The generator shared the busy machine, so that shows that the options work, and not the capacity.

## Many closes in a row

The [slowest payments of each full-size run](bugs/bug-deflections-count-as-overload.md) had met seven or more closed connections. The limit of four assumed that few are closed. But up to half of the gateways can be slow, and each closes up to 80%.

| Closes in a row | Share of the visits, at a third for each attempt | Wait before | Wait now |
| --- | --- | --- | --- |
| 5 | 1 in 243 | 0.5 to 1 s | 0.1 to 0.2 s |
| 7 | 1 in 2,200 | 6.5 to 13 s | 0.1 to 0.2 s |
| 10 | 1 in 59,000 | 18.5 to 37 s | 0.35 to 0.7 s |
| 15 | 1 in 14 million | The timeout | 0.85 to 1.7 s |

The shares are computed, and the new waits are from `HedgingTest`. Never backing off was rejected, because gateways without descriptors also close connections, and then all may.
In that case a call now opens ten more connections than before. Remembering slow gateways across wallets was rejected too: a phone has one wallet, so only the generator would gain.
The TypeScript SDK cannot tell a close from a reset, and is unchanged.
