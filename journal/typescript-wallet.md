# The TypeScript wallet's state machine

## Problem

Used as a phone would use it, the first wallet sent payments that the shopper had given up. Its one way to resolve a stored transfer was to
submit it, and its one way to ask about a payment was to repeat `pay`. It stored evidence only when it paid, so a till stored none. Before its
first payment it scanned up to 1,000 states: with 900 of them, 8.4 s and 1.25 MB at 150 ms and 1.6 Mbit/s.

## A transfer whose call has ended

| Option | Why not, or why |
| --- | --- |
| Submit it before the next payment, as before | It pays for something that the shopper has paid in cash since. |
| Block the wallet until it has expired | Up to 30 s at the next till. |
| Let the next payment take its sequence | Chosen. The zone signs one successor of a state, so at most one of the two pays. |

The stored transfers therefore form a tree (`Attempts`), and reading the chain resolves them. Safety needs one rule: a transfer is signed only on
a head up to which its reference is known to be unpaid. With that, a repeated `pay` can simply sign a new transfer. The cost is that a refusal
of the new one is not yet `abandoned`, because the old one is still valid: the call plans again each second until the old one has expired.

## Store, then show

Every verified read passes through `WalletState`, which saves before the read returns. Saving in each public method would have missed the
next one added. A payment now takes two writes, not one. Concurrent saves share a write.

## Cold start

The view, the evidence and the search for the reference go out together. The search's `head_sequence` says whether it covers the evidence's
head; if not, it is repeated. The ledger's head, which the verifier used to wait for, is fetched only for an unknown key generation. Evidence
from outside the network's nodes still goes through a verifier that waits.

A proxy counts round trips by causality, not by time, since the machine was shared. It counted 5 where the design has 4. I suspected the
count. A trace showed a HelloRetryRequest: this machine's Node offers P-384 first, and the nodes choose X25519. `createFetch` now offers X25519
first, which gave 4 round trips and 10.6 KB in place of 5 and 11.6 KB.

For refund totals I first wrote an index that searched backwards to the payment's block and scanned from there. It was deleted before it
landed, when the zones began to index refunds by payment.

## Streams through a gateway

At first a successful page read counted as a connection. A gateway serves pages from the watchtowers while a zone has no leader, so that would
report a connection during an outage. Only the stream's own answer, or a page with entries, counts now.

## Locking a directory

A file named by the process id let two containers, both process 1, hold one store. A lock file with a heartbeat would give a paused process's
store away. A listening Unix socket in the directory has neither fault: the kernel closes it with its owner, and a paused owner still accepts.
It does not exclude another host on a network file system.

## Packaging

`undici` broke esbuild's ES module bundles, and was needed only to name a CA, which `node:https` does in a few lines. The cryptography
libraries are ES modules only, so the CommonJS build bundles them.
