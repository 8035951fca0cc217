# Proving that money leaves safely

## Problem

A zone of 250,000 channels dies, and every owner must be paid exactly. The contract's tests show this for a contract with its queue. They
cannot show that real watchtowers challenge fast enough, or what the true balance is of an owner whose payment was in flight at the kill.
Current figures are in [docs/disputes.md](../docs/disputes.md#scenarios). All runs here shared a 32-core machine with a load
average of 40 to 200.

## What a true balance is

| Option | Verdict |
| --- | --- |
| The watchtowers' latest evidence | The challenges come from the same evidence, so a lost block would go unnoticed. Rejected without a run. |
| The load generator's table of accounts | It knows a payment in flight only as a range. Rejected without a run. |
| The history checker's sums of individual receipts | Chosen. A lost block makes the sums differ from the totals. |

The dead zone never gives a verdict on what was in flight. The final reads therefore wait for the seal, and then take each channel's states
from the watchtowers. A submission that is not among them is abandoned. A debit that is, and has no countersignature, is looked up in its
recipient's credits, because a dead zone logs no confirmation. The first full run resolved 146 such payments, and 621 came back by reclaim.

## Shortening time

Only the block interval shrinks, to 25 ms, never the 200 claims or the 3,600 blocks. That asks 8,000 claims a second of a system that needs
100. Three things follow for the scenario:

- It signs all exits before it files the first. Fetching evidence took 60 s and the ledger includes it in 48 s, so streaming would leave
  blocks part empty and measure the client.
- The payments that make exits stale wait while 200 per core are outstanding. At first they ran in an open loop, and on a busy machine 14,000 of them
  expired, which ended the run before the kill. One that is refused is now repeated.
- With the real 2 s, a run to the payout takes four hours. `--filing-only` stops after the last challenge.

## What the runs found

**Challenges were too slow to pause the windows.** With 10% stale, the first full run passed in 1,381 blocks. With all stale it failed: the
claims took 5,586 blocks, and about 17,000 challenges came after their payouts. A window pauses only in a block that challenges fill, so the
rule protects against a slow ledger, not against a slow watchtower. The watchtowers filed about 1,200 challenges a second.

Thread dumps showed them rebuilding Merkle trees of other zones' segments. A challenge was built from the channel's full receipts, which
span up to four blocks, and the top-up check read them again. A claim contains neither the countersignature nor the payer's debit. It is now
built from one entry of each chain. The next complete run passed in 2,984 blocks, at about 2,200 challenges a second on a busier machine. It had 3 zones and a
lighter background load, so it does not isolate the gain.

An earlier run of the duties alone had not shown this: with 10 ms blocks, it took 1,490 blocks for 10% stale and 2,520 for all. At the real
interval even the slow path had a margin of 12 times.

**A stale exit was overpaid within the fault model.** A model-labelled review of the release rule predicted it, and a simulated test
reproduced it: 10,000 paid for a title of 9,000. The zone acknowledges the exit and dies, one watchtower is lost, and another restarts. If the
notices of release were lost too, no two active watchtowers remain to release the later debit. The window runs, and no seal ever comes to let
one act alone. A watchtower now acts on every stored block up to the zone's books on the ledger, which no cut can void.

## 250,000 stale exits under approvals

All three runs used 50 ms blocks, so each delay below costs 40 times as many blocks as it would in production.

| Finding | Change | Result |
| --- | --- | --- |
| With 120 ms reads, a batch of 128 challenges held a read thread for minutes. A simulated withdrawal of another zone was not filed | A read of claims ends after 250 ms, and returns its other keys to the queue | The withdrawal is paid |
| Every cut looked its checkpoints up in the index, missed its 500 ms round, and proved no zone | Each zone's last 32 checkpoints stay in memory | A fresh audit verifies |
| The audit compared each payout by a lookup, which is hours for a whole zone | 16 or more payouts are compared from the totals table | The same |
| Each attestation of 1,024 exits scanned the table and fetched a page of exits. The last payout came 1,204 blocks after the windows' end | One scan serves 32 claims | 125 blocks. The second run also had a higher scheduling priority, so it does not isolate the gain |

Wrong guess: the 250 ms slices were expected to let the pending transfers be delivered within the scenarios' 120 s too. They were not, since each takes
several reads and a page ends after 100 ms. That was [fixed later](bugs/bug-slow-history-delays-challenges.md). The scenario leaves challenges almost
idle, one watchtower filing 18, so there the attestations alone correct the exits.

A live zone paid 250,000 exactly in `exit-flood`, and corrected each within 60 blocks. That was before the scenario cut the replicas off from the ledger.
Closing totals had made its stale challenges moot at small sizes, so it no longer required a full block of them.

With 1,000 exits, `exit-flood` had paused only one block: the partition's timer raced the filing, and a batch of challenges could be smaller than a block. The timer now
starts after the ledger has queued a batch of 256, which exceeds a block's 200 claims. Three runs paused 5, 3 and 4 blocks.

## Drain

The bond is 25 blocks of a shopper zone's outflow, and the flow is at least three bonds, so the run cannot pass without netting. Blocking
books comes first, while the shoppers can still fill the cap: afterwards their last 20% would be less than a bond. It must cut off the
watchtowers too, since they post overdue books.

The first run failed before it began. The load generator funds accounts across zones, and the cap refused that. On two starved cores
a run also saw 7 `link_down` refusals. Those say nothing about liquidity, so they now fail a run only with its timing checks.

## Not covered

- Old and new replicas of one zone never run at the same time. The old ones return after the new key is registered, first without the ledger,
  and get the key only after they were shown to be fenced. A replaced host is also cut off by its revoked certificate.
- A watchtower that alone holds a zone's last blocks, and returns after the payouts, makes the bond pay for them twice. This is outside the
  fault model, and was found by reading, not by a run. Ignoring such blocks would instead lose a final payment when all three watchtowers
  return late, so the rule stays and [docs/security.md](../docs/security.md) states it.
