# The limits that remain

A model-run review listed eleven limits with an argument that no fix exists. Each argument was checked against the code, by reading. docs/security.md states those that hold.

| Limit | Result |
| --- | --- |
| Exits from a zone whose history is lost can be inexact | Holds. `LostCreditsTest` has two histories that give the ledger the same evidence |
| A final block is void if its last holder stays away | Holds, and security.md lacked it. The first guess was that it lies inside the fault model, since [an older entry](last-blocks.md) names a deadline of `W` blocks. The contract now accepts last books until the freeze, which needs that holder, `declare-lost` or the fallback |
| Two old replica disks sign a height again | Holds. "The promises, read exactly" now says so beside P2 |
| A restored key waits for a lost zone | See [bug-old-store-pays-again.md](bugs/bug-old-store-pays-again.md) |
| One watchtower is lost, and another and two replicas lose power | See [bug-restarted-watchtower-waits-for-both-peers.md](bugs/bug-restarted-watchtower-waits-for-both-peers.md) |
| A signed transfer to a dead zone stays pending until the seal | Holds. security.md lacked the reason |
| A first-release order can be replayed once | Holds. The review proposed to refuse at least the operator's plain orders. That was not done: the first release's `rotate-key` and `top-up-bond` send them, a retry and a replay are the same bytes there too, and a key order names its generation |
| A stolen zone key's settled signatures stand | Holds |
| Dust fills a zone's channel limit | Holds, and security.md lacked it |
| A ledger on an old log forks until a node connects | Holds since [its fix](bugs/bug-ledger-rollback-undetected.md), and security.md lacked it |
| `ADDR,20,451,rent` has two readings | Not a limit: `PayoutLayout` refuses a row that is valid both ways |
| Offline verification accepts a replaced key | Holds for a verifier whose ledger head precedes the replacement |
