# What a client can make large

Several halts had one cause: a client decided the size of a message, a buffer or a retry. This is the list that was checked afterwards, by a model-run reading
of the code. The ledger's own loops are not in it. A row marked "new" had no bound before.

Two rules follow from those bugs. A bound is enforced where the thing is built, since a periodic sweep is too late for one task that answers every connection.
And a failure in answering fails that request: a repeated request or a new subscription carries a halt to the next leader.

## Peer messages

A message has at most 16 MiB, and a connection queues 32 MiB. A real network logs and drops a larger message (new); the simulated one throws.

| Message | What the client controls | Bound | Where |
| --- | --- | --- | --- |
| Tunnel request | Body, headers, query | 1 MiB and 20 KiB | `HttpRequestReader` |
| Tunnel response | A title list, a page of blocks, an audit | 8 MiB, else parts of 1 MiB (new) | `TunnelEndpoint` |
| Tunnel responses in the queue | Their number | Large reads are refused from 16 MiB (new) | `TunnelEndpoint` |
| A batch's outcomes | Their number | 1,024 | `BatchFormat` |
| Subscription update | Streams opened or closed | 4,096 subscriptions; 8 bytes for each closed one of at most 90,000 | `ZoneSession` |
| Notice | Streams times credits | 4 MiB of records and 4,096 events (new) | `NoticeQueue` |
| Page from a watchtower | `limit`, references | 1,000 records, and 8 MiB of reading | `PageQuery`, `HistoryReader` |
| Link update | Payments in a block | One block's debits: 2,048 | `Sequencer` |
| Log command | Payments, references, deposits | 4 MiB; a round that is larger is split by zone | `SegmentSizes`, `GroupReplica` |
| Ledger blocks for a node | Claims | 1 MiB and one more block | The ledger's `BlockStore` |

## Buffers

| Buffer | Bound | Where |
| --- | --- | --- |
| Request bodies | 64 MiB a loop, until the handler takes them (new); none for a read (new) | `HttpServerConnection` |
| Headers and query of an open request | 16 KiB and 4 KiB, in 128 fields each (new). A stream and an idle connection hold none (new) | `LimitedHeaders`, `NettyHttpExchange` |
| Unsent responses | 64 MiB a loop, at each write (new) | `UnsentResponses` |
| Connections that streams hold | Half, or nine tenths at a gateway (new) | `NettyHttpServer` |
| Pushed credits, waiting or being encoded | 1,024 a stream; 16,384 a loop (new) | `PushedRecords` |
| Pages of streams | 2,048 records a zone and loop | `StreamBudget` |
| Subscriptions at a leader | 256 a chain, 262,144 in all | `ChannelWatchers` |
| A gateway's open requests | 16,384, or 16 MiB with their fields (new), for each backend | `Backend` |
| Parts that a gateway joins | 256 MiB (new) | `SplitResponse` |
| Large responses being sent in parts | 2 for each zone, watchtower or ledger (new) | `TunnelEndpoint` |
| Title lists being built | 1 a zone (new) | `ZoneApi` |
| Pages of blocks being encoded | 8 (new), and up to 32 more from the disk | `LedgerApi` |
| Gateways' reads that await the loop | 1 s (new) | `ReadQueue` |
| Authorized reads | 8,192 tokens or records | `ChannelReads` |
| Audits that share a read | The open connections, and the gateways' open requests. They share one body | `SharedRead` |
| Support lookups; revocations | 64; 1,024 | `SupportRoute`, `RevocationQueue` |
| Submissions | The table in `docs/architecture.md` | `Admission` |

Two have only an indirect bound. The heads of waiting requests are bounded by the connections: about 30 KB each, so 3 GB at a gateway whose 100,000
connections all send the largest heads at once. The responses between a gateway's core and its client loops are bounded by what the nodes produce.

## Retries

| Retry | Bound |
| --- | --- |
| A gateway's request to a zone | Once for each new leader, or every 250 ms without one, for 4 s |
| A gateway's request to the ledger or the watchtowers | Every 3 s for 30 s. A node runs a copy only if it has answered or lost the first (new) |
| A payment after `not_leader` | Once for each term, while its client is connected |
| A stream's page | One at a time, backing off to 2 s, until the token expires |
| A gateway's session | Again after a lost message, with at most its open streams |
| A leader's read at the watchtowers | A tenth of the reads (`RetryBudget`) |

## The routes at their limits

**Method.** A model-written Python client ran against 48 zones on 9 servers, 3 watchtowers, a gateway and the ledger, all with default settings on 7 cores of a busy AMD EPYC. One zone had 250,000 funded channels, and 4,800 other
senders paid 200 times a second across all zones. It called each route that `docs/openapi.yaml` then had, through the gateway and directly, once and mostly with 8 to 256 concurrent copies: 432 cases, and the streams.

| At the limit | Beyond it |
| --- | --- |
| Batches of 1,024 transfers with references of 128 bytes; 1,024 tokens; 256 claims; 49 claims of 500 deposits | One more of each, an empty batch, and a count of 2^31 - 1 |
| Bodies padded to 1 MiB, and a transfer to 16 KiB | One more byte; 1 MiB of brackets, or of digits |
| Pages of 1,000 records (4 MB), by reference too; of 2,000 blocks or exits; `from` at 2^62 - 1 | One more; 0, 2^63 - 1 and 2^64 |
| 256 streams of one chain, each reading 1,024 records | The 257th |
| The title list (42 MB), title proofs, evidence, outcomes, audits and block hashes | Another owner's list; unknown zones, epochs and heights |
| Headers of 15 KiB | 17 KiB; 129 header lines or parameters; a request line of 5 KiB |

**Result.** No node halted. All 20,432 background payments became final, the slowest in 0.9 s, and their balances were right. The longest of the ledger's 2 s intervals was 2.18 s. Each 400 or 413 took at most 130 ms.
Concurrent large reads were shed with 429, and one with 503 after 1.3 s. Resident memory peaked at 1.6 GiB, in the gateway. An earlier run, before the last fixes, had the same outcome.

**Found.** The docs lacked the 16 KiB of a single transfer, and gave 1,000 instead of 2,000 for the ledger's pages. In both runs the gateway admitted a 257th stream of a chain with thousands of credits, while the
other 256 were not being read. On an idle chain it refused it. A later run showed why: it had closed stalled ones at its bound on unsent bytes, and their sockets still held 1,024 records.
Of 257 unread streams of 4,096 credits, at most 38 were open at once.

**Not covered.** TLS, HTTP/2, a valid support lookup, the route `incoming-debits`, the largest claims other than deposits, a full page of exits, and the merchant server.
