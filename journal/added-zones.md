# Adding a zone

## The problem

A seal is permanent, and the zones were those of the genesis, whose hash is the network id. A network could only shrink. About 60 call sites sized
an array by `genesis.zones()`, and every block signs books with one element per zone.

## Books grow with their first transfer

| Option | Why not |
| --- | --- |
| Reserve 256 zones in every block's books | Changes released hashes, and makes a two-zone checkpoint 12 KB |
| A ledger event that makes each zone append a peer | A new entry type and rules version. A zone cut off from the ledger has the epoch from a peer but not the event, so a cut has books of both lengths anyway |
| **A missing element is zero, and the first debit or credit appends it** | Chosen. It is a function of the entries, so watchtowers, rebuilds and old logs need nothing new |

A leader refuses payments to a zone until it has a ledger head with it. That head's epoch starts in the same batch or an earlier one, so no checkpoint
of an earlier cut names the zone.

The new zone must not read years of ledger blocks. Its account starts with `books_ledger_height` at the block before its registration, and its first
leader consumes everything up to there as one empty update.

## Restart first, register second

Nodes could have grown their links, stores, duties and backends while they run. That is a second way to build each of them, which would run a few times in a
network's life. Instead the topology lists the zone first, the ordinary rolling restart spreads it, and registration only flips a condition that each
part reads from the ledger head. The restart also proves that every node runs a release that understands the order. The cost is a restart of every
process for each added zone; several zones can share one.

A node whose topology lacks a registered zone halts. Carrying on would leave its links to that zone silently stalled.

## The signed topology

The operator signs the topology's JSON text, so that a client needs no second codec and new fields need no new version. Putting it on the ledger would have
ordered the revisions for free, but moving a gateway would then need the ledger, and the nodes need the file anyway.

A header with the revision in every response was rejected, since it costs every payment something. Clients ask only when a server is unreachable or a
zone is unknown. A server can withhold a revision, but cannot forge one or roll a client back.

## A new store's search

Java's first payment read the ledger's head for the number of zones, at once with four other reads. HTTP/1.1 opened a connection for each, and the start took
25.6 KB and at times 6 round trips. It now asks for the signed topology, which lists every registered zone, because registration requires that all nodes,
gateways included, have restarted with it. The search follows the reads of the wallet's own zone on their connections: 5 round trips and 14.3 KB.
Trusting `client.json` alone would be cheaper, but an old file would let a moved key pay twice.

A listed zone that is not registered yet never answers. For an added zone the ledger's head is therefore read concurrently, and matters only if the zone is silent.

TypeScript took the number of zones from any node's ledger head, and from `client.json` after 6 s. With a head from before a registration, a moved key paid twice on real
processes. It now asks for the topology too. Porting the search showed two more double payments in Java, each reproduced in simulation first:

| Trusted | Now |
| --- | --- |
| A watchtower's old head, that a listed zone is unregistered | Only the ledger's own head says so |
| A lagging watchtower's stale read, that a silent zone has no channel of the key | A stale read only proves a channel. Its absence needs a current read |

### On 48 zones

The cold start had been measured on two zones. A start from the store did not grow on the faster link, but three other cases did. These are single runs through
one gateway; the slow link is 700 ms and 128 kbit/s, and the fast one 150 ms and 1.6 Mbit/s.

| Case | Change | Before | After |
| --- | --- | --- | --- |
| TypeScript, new store, slow link | 6 reads at a time instead of 16, and a retry repeats only the unanswered ones | Not finished when the run ended at 120 s | 10.9 s, 57 KB |
| The same, fast link | | 9 round trips, 115 KB, 1.8 s | 14 round trips, 57 KB, 2.4 s |
| Java, new store, slow link | 6 reads at a time instead of 47 | 34 s, 387 KB | 44 s, 486 KB |
| | Then a fixed timeout for each read, and no seal check | 44 s, 486 KB | 11.2 s, 76 KB |
| Java, its store, slow link | The seal check starts after 3 s instead of 2 s | 6.1 s, 56 KB | 4.2 s, 11 KB |

Limiting Java's concurrency alone was a wrong guess. Each read's timeout was a third of the remaining time, so late reads timed out below one round trip, and
slow reads downloaded the 47 KB head to check for a seal.

Java's store did not keep a rotated key, so every start asked the ledger, the gateways and three watchtowers for a head at once. It now stores the head, and asks one gateway first.
A Java store without a gap took a sixth round trip after another device had paid; its search by reference now overlaps the read of the evidence.

A new store on 48 zones, and the first start after a rotation, still exceed 5 round trips or 25 KB. Neither can be fixed in a client. Not built: a gateway route that takes the
47 read tokens in one request (about 7 KB), and a proof of one zone's keys that is smaller than the head.

### An offline device after a lost zone

The random scenarios had no move, rotation or lost zone. With them, seed 5 paid twice in Java. A lookup on an offline device found the sealed zone's watchtowers silent,
and stored that they were lost. TypeScript drew the same conclusion after 12 s, until its next start. Both now require another node's answer before and after the silence,
and Java no longer stores the conclusion. A key whose earlier zone really lost its watchtowers therefore waits for them at each start.
