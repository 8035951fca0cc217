# Journal

Each entry records one decision: the problem, the options that were tried with their numbers, what failed, and what was chosen. An entry describes the code as it was then, so a name or a figure in it may be out of date.
[The architecture](../docs/architecture.md) describes the present.

[`bugs/`](bugs) has one record for each bug, with its symptom, cause, fix and test. The open ones are the [known issues](../docs/known-issues.md).

## Where to start

| Entry | Decision or finding |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size against the hardware's limit, stage by stage |
| [fault-check](fault-check.md) | An independent, model-run client that checks every promise while nodes fail |
| [unavoidable-limits](unavoidable-limits.md) | Which limits have no possible fix, each checked against the code |

## The payment protocol

| Entry | Decision or finding |
| --- | --- |
| [abandonment](abandonment.md) | Every refusal is decided before the zone signs, so a signed transfer always completes |
| [hot-merchant](hot-merchant.md) | Incoming payments go into a second chain that only the zone writes |
| [links](links.md) | A segment is pushed once, and a gap is pulled from the sender's watchtowers |
| [group-links](group-links.md) | Two groups exchange numbered frames with only the changes, and signatures are verified on arrival |
| [three-rounds](three-rounds.md) | Overlapping the two zones' rounds gained nothing, and is not built |
| [shorter-path](shorter-path.md) | Three proposals to shorten a cross-zone payment, none of which is in the product |
| [current-reads](current-reads.md) | A read proves that it is current with the stored heights of two watchtowers |
| [revocation](revocation.md) | A delegate's key is revoked for good, by an entry in the zone's block |
| [grants](grants.md) | Devices, mandates, holds, splits and policies leave a plain transfer's bytes and the exit rules unchanged |

## Replication and zones

| Entry | Decision or finding |
| --- | --- |
| [raft-library](raft-library.md) | MicroRaft was adapted in three ways, and then replaced by our own implementation |
| [groups](groups.md) | Several zones share one log on three servers |
| [startup-guard](startup-guard.md) | A started replica learns from its peers what its disk may have forgotten |
| [first-block](first-block.md) | A key's first block depends on no clock or input, so a second start signs the same bytes |
| [state-digest](state-digest.md) | Zones sign a digest of their state, and each batch names its version of the rules |
| [title-tree](title-tree.md) | The tree of titles is hashed ahead of each checkpoint, which then stalls no payment |
| [durable-log](durable-log.md) | A watermark in each segment's header tells a torn tail from corruption |
| [log-size](log-size.md) | Logs and snapshots are compressed with Zstandard, and snapshots are rarer |
| [client-loop](client-loop.md) | A replica serves its clients on a second event loop |
| [leader-change](leader-change.md) | The slowest payment of a failover waited for the old leader, and not for cold code |
| [slow-servers](slow-servers.md) | A leader leaves a server whose syncs or timers are slower than its peers' |
| [fencing](fencing.md) | A node keeps to the process at a name's address, so old replicas cannot take over a rebuilt zone's connections |
| [zone-moves](zone-moves.md) | The two groups' logs, and not the topology, decide which of them signs for a moving zone |
| [added-zones](added-zones.md) | Books grow with a zone's first transfer, and nodes restart before a zone is registered |

## Overload and fairness

| Entry | Decision or finding |
| --- | --- |
| [admission](admission.md) | One fair queue and one delay limit replaced five controllers |
| [fairness](fairness.md) | A zone's limits are divided into shares by the leader, outside the execution rules |
| [channel-limit](channel-limit.md) | A zone gives each peer an allowance of new channels, so the sender's zone enforces the limit |
| [overload](overload.md) | Why overloaded zones held elections and lost their goodput, and what was changed |
| [read-overload](read-overload.md) | Watchtower reads have priorities, deadlines and a retry budget, so their queues drain |
| [request-bounds](request-bounds.md) | Every loop, buffer and retry that a client can enlarge, with its bound |
| [pacing](pacing.md) | The first release's adaptive interval between batches, which the groups' rounds replaced |

## Watchtowers

| Entry | Decision or finding |
| --- | --- |
| [watchtowers](watchtowers.md) | Two of three watchtowers sync each block before its release, in one log for all zones |
| [acceptor](acceptor.md) | Acknowledging blocks has its own loop and connections, apart from history |
| [release-packets](release-packets.md) | A read's probe travels with the blocks, and is answered with their sync |
| [block-log](block-log.md) | Blocks are packed in the log, together with their outlines |
| [history-index](history-index.md) | The index is our own sorted runs, since RocksDB's writes alone exceeded the CPU budget |
| [history-pages](history-pages.md) | Pages come from a state cache or an outline, and go straight to the gateway |
| [archive](archive.md) | Old history goes into compressed packs by zone and height, which watchtowers share without coordination |
| [file-repair](file-repair.md) | Each file carries its identity, and a damaged one is repaired from the peers |
| [idle-zones](idle-zones.md) | Idle zones keep their checkpoints, but no longer send or store unchanged books |
| [catch-up](catch-up.md) | How a returning watchtower's copying is paced |
| [watchtower-cost](watchtower-cost.md) | What a payment costs a watchtower with 48 lightly loaded zones, and how that grows with the history |
| [stolen-keys](stolen-keys.md) | A table of each channel's highest sequence finds two successors of one state |

## The ledger, exits and the audit

| Entry | Decision or finding |
| --- | --- |
| [netting](netting.md) | One claim holds all of a zone's books, and what its slice and bond cannot cover stays a debt |
| [exit-approvals](exit-approvals.md) | An exit needs an approval or a long fallback, and a signed debit belongs to its payee |
| [challenge-window](challenge-window.md) | Each exit has its own window, which starts at the zone's acknowledgement or its seal |
| [congestion](congestion.md) | Challenges go before exits, and a flood of them cannot run a window out |
| [last-blocks](last-blocks.md) | The ledger decides where a sealed zone's chain ends |
| [receipt-claims](receipt-claims.md) | A receipt can prove a credit above a lost zone's books |
| [expiring-orders](expiring-orders.md) | Orders expire at admission, so that a rejection is final |
| [ledger-copies](ledger-copies.md) | Three copies replicate unsigned blocks on the zones' log, and each executes and signs them |
| [ledger-capacity](ledger-capacity.md) | The contract's state is packed rows in pages, with a streamed snapshot |
| [ledger-bounds](ledger-bounds.md) | Every loop and buffer of the ledger that a client can enlarge, with its bound |
| [audit-cut](audit-cut.md) | Checkpoints at ledger heights give a consistent cut without stopping a zone |
| [audit-unverified-zones](audit-unverified-zones.md) | No edit without a key may make an audit pass, so a zone without a checkpoint needs a signed reason |

## Gateways and the network

| Entry | Decision or finding |
| --- | --- |
| [gateways](gateways.md) | Gateways take TLS, JSON and streams off the zones' leaders |
| [gateway-calls](gateway-calls.md) | Gateways send typed binary calls in shared frames, instead of relaying HTTP |
| [gateway-edge](gateway-edge.md) | A gateway fills one event loop before it uses the next |
| [gateway-overload](gateway-overload.md) | A gateway admits a few connections in each iteration of its loop, which replaced pacing by utilization |
| [slow-gateways](slow-gateways.md) | A client also tries another gateway if a handshake has no answer in 200 ms |
| [transport](transport.md) | One Netty thread owns a node's logic and its sockets |
| [peer-routes](peer-routes.md) | How nodes cope with silent DNS, forgetful firewalls and slow or lossy routes |

## Wallets and merchants

| Entry | Decision or finding |
| --- | --- |
| [wallet-store](wallet-store.md) | A wallet signs only on a chain whose references it knows, which pays each reference once |
| [payment-states](payment-states.md) | A transfer whose call has ended becomes an orphan, and the next one competes for its sequence |
| [home-zone](home-zone.md) | A key is derived from its seed and its zone, so a payment need not search the other zones |
| [typescript-wallet](typescript-wallet.md) | The TypeScript wallet stores its transfers as a tree, and saves each read before it returns |
| [typescript-from-docs](typescript-from-docs.md) | The TypeScript SDK was written from the documents, to test them |
| [typescript-performance](typescript-performance.md) | The TypeScript SDK verifies with WebCrypto where it can, and its other speed-ups |
| [merchant-server](merchant-server.md) | The channel's chain, and not the lease, prevents a double payment |
| [user-calls](user-calls.md) | Every call of a user is timed at two sizes, and the worst gaps were fixed first |
| [console](console.md) | A separate server scrapes the nodes, and the bundle is committed |

## Operations

| Entry | Decision or finding |
| --- | --- |
| [operator-procedures](operator-procedures.md) | Procedures check their preconditions and record their intent, and health is measured |
| [runbook-drills](runbook-drills.md) | Each alert was caused on real processes, and its runbook followed |
| [zone-servers](zone-servers.md) | A rebuild starts a new log exactly when it names every unsealed zone of the group |
| [site-placement](site-placement.md) | A triple takes one server from each of three sites |
| [lost-site](lost-site.md) | What happens when a site goes silent, and which bounds that misses |
| [topology-gossip](topology-gossip.md) | Nodes fetch the signed topology and its revocations from their peers |
| [watchtower-drain](watchtower-drain.md) | A slot is handed over by restarts in a fixed order |
| [coordinated-upgrade](coordinated-upgrade.md) | An upgrade across peer protocols restarts all processes at once, with no barrier |
| [metrics-and-logs](metrics-and-logs.md) | Libraries for the Prometheus output and the logger, measured against our own code |
| [start-up](start-up.md) | A class archive and other changes shorten the start of nodes and commands |

## Speed

| Entry | Decision or finding |
| --- | --- |
| [signature-provider](signature-provider.md) | Signatures are checked with the cofactored equation, so single and batch verification agree |
| [batch-verification](batch-verification.md) | Ed25519 batches are verified with the Vector API |
| [payment-cost](payment-cost.md) | The servers' CPU time for a payment, change by change |
| [collector-pauses](collector-pauses.md) | Zone servers and watchtowers keep less alive, and run ZGC |
| [tail-latency](tail-latency.md) | The p99 on separate machines came mostly from snapshots and heap growth |
| [idle-latency](idle-latency.md) | The latency of an idle cluster against its floor |
| [many-zones](many-zones.md) | Why 48 zones cost more for each payment than six |
| [one-zone](one-zone.md) | One zone's highest rate, with hashing and encoding moved to workers |
| [one-machine](one-machine.md) | On one machine, three zone servers carry the wallets' load better than nine |
| [releases-compared](releases-compared.md) | Alternating runs against earlier releases, and what grants cost a plain payment |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes after the second release cost in speed and availability |
| [first-release-performance](first-release-performance.md) | The first release's throughput and latency |
| [first-release-call-latency](first-release-call-latency.md) | The first release's time for each call |

## Tests and benchmarks

| Entry | Decision or finding |
| --- | --- |
| [test-queue](test-queue.md) | All tests run from one queue that gives each job its own CPUs |
| [test-runs](test-runs.md) | Past runs of the tests and scenarios |
| [mass-exit](mass-exit.md) | The exits of 250,000 channels are checked against the sums of the clients' receipts |
| [load-generator](load-generator.md) | One loop owns the generator's accounts, and workers sign and verify |
| [bench-shards](bench-shards.md) | A benchmark's shards exchange their data through shard 0 |
| [visit-cost](visit-cost.md) | What a wallet's visit costs the generator, which misses its aim |
| [bugs-found-by-simulation](bugs-found-by-simulation.md) | The first bugs that the whole-system simulation found |
| [bugs-found-by-chaos](bugs-found-by-chaos.md) | The first bugs that faults on real processes found |
| [bugs-found-by-review](bugs-found-by-review.md) | The first bugs that a model-run review found |
