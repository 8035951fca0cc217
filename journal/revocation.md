# Revoking a read delegate

## Problem

A leaked delegate key could read a channel until its delegation expired. A revocation must hold at the leader, at each watchtower and through gateways, survive a
failover and a rebuild, and cover the delegations of the first release, which have no id and no issue time.

## Design

The rejected options were reasoned about, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is revoked? | A delegate's key, for good. The order is idempotent, so it needs no nonce, and the owner needs no copy of the delegation. | One delegation: a leaked key may hold several. A generation number: old delegations have none. |
| Where is it durable? | An entry in the zone's block. It reaches the watchtowers and a rebuild as a payment does. | A ledger claim: every node would follow a growing set, at 100 claims a second for all. After a seal, [the watchtowers store it](bugs/bug-no-revocation-after-seal.md). |
| How does a leader know? | It asks the watchtowers' index once a term, and applies its own later blocks to that cache. | A table in the zone's state. It changes the snapshot and the digest, and needs a limit, at which an owner could no longer revoke. |
| When is it checked? | After the read. | Before it: a stale watchtower could catch up between the check and the read. |

Owners' tokens take the same path as before. A delegate's first read of a term costs one more watchtower query, and each of its reads at a watchtower one more index lookup.

Revocations of channels that have not opened share 10 a second, since anyone can sign them without funds.
