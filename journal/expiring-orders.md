# Making a rejection final

## Problem

The ledger answered an unfunded deposit with `claim_rejected` and `outcome_known`. The signed order stayed valid for ever, so a gateway or a proxy could
submit it again once the account had money. The same held for an exit of an empty channel, and for the operator's orders.

## Options

| Option | Verdict |
| --- | --- |
| Only clear `outcome_known` | True, but a user could never learn that a deposit had failed. Kept for plain signatures and for evidence claims, which are meant to be filed again. |
| Log each rejected id | Any key could grow the log for free. Ids and signatures are deterministic, so repeating a deposit after a refill would fail for ever. |
| An expiry that the contract checks at execution | A rejection is final only after the expiry, so every failure takes several blocks. An exit behind 250,000 others would expire in the queue. |
| An expiry at admission, and a table of recent rejections | Chosen. |

All four were compared on paper. The chosen one changes neither the contract nor its log. A signature names the height at which it was made, so the table
needs each rejection only for a signature's lifetime, and a restart voids all earlier signatures in place of storing it.

The table is keyed by order, not by signature: a client that has signed twice must not be told "rejected" while its first signature still works.
Only a valid signature adds a row, or anyone could void another's order. A full table turns rejections into 429, and admits valid orders as before.

It costs one read of the ledger's head for each order.

## Why plain orders are still accepted

A client of the first release repeats a rejected deposit after a refill with the same bytes that a replay has, so the ledger must accept both or neither.

| Option | Verdict |
| --- | --- |
| Refuse plain signatures | Every released wallet would lose its exit, which is its only remedy against a lost zone |
| Refuse a plain order once it was rejected | A deposit could not be repeated after a refill, and a channel whose exit was rejected while empty could never exit |
| Accept it, and answer a rejection without `outcome_known` | Chosen |

The fault was the false promise, and it is gone: the first release's API already says that such a request may still take effect. Its TypeScript SDK still made that promise by itself,
for the result `rejected` of a batch, so a batch of one plain deposit is now answered with the error. That SDK was read, not run against this answer.

A replay executes only what the owner
signed, once, and only from someone who saw the request inside TLS. No current client makes a plain signature, and none can be derived from an expiring one
(`ExpiringOrderTest`). Watchtowers' registrations are plain on purpose, since they are submitted later; their generation makes an old one void.
