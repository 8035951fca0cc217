# Approving exits, and delivering a sealed zone's transfers

## The problem

An exit was paid if nobody challenged it within `W` blocks, so a slow or partitioned watchtower approved it. With 1,000 passed through 12 channels and the watchtowers cut off, the ledger paid 12,000
and an honest exit of 10,000 got nothing. A zone lost with its watchtowers left debts unnetted, transfers pending for ever, payouts held by a payee's receipt, and final payments open to a reclaim.
A retired key could forge exit evidence for ever. Two exhaustive models of small networks gave the rules: a payout needs an approval or a long fallback, and a signed debit belongs to its payee.

## Where the code departs from the models' design

| Question | Planned | Built | Why |
| --- | --- | --- | --- |
| Closing totals | An entry in the block that consumes the exit | A message that the leader signs from released state | An exiting channel's debits never change, so any leader can sign them at any time. An entry needs a new block rule, an index to find it after a failover, and a second form for exits that predate it or a new key |
| An attestation | "The ledger knows every debit up to this exit", of any length, plus a separate rejection of forged headers | The totals of up to 1,024 exits; two slots must agree | The chain is frozen, so totals are constant and dust blocks nothing. One rule then overrides retired keys in live and sealed zones, no challenge is needed first, and the third watchtower outvotes one with a wrong index. 250,000 stale exits take 1,391 blocks; with a challenge each, 2,174 |
| "Every credit is netted" | The watchtower signs it | The ledger checks it | It has both cursors |
| New public state | New fields in the summary | A second signed object beside it | A changed summary hash would have stopped every released wallet |
| A claim before the seal | Rejected | Deferred until the seal, or dropped when the zone answers | A wallet can file at its exit and go offline. An exit's own pending debit needs no second claim |
| Pausing windows under a flood | For all zones | Only in the fallback | Elsewhere no payout rests on a missing challenge, and one owner could stall every zone |
| A watchtower's local table | Totals and copied evidence | Totals only | Attestations need no evidence. Challenges do, but they have the whole fallback window |

Two stolen watchtower keys can now approve false totals. Under the plan they could approve stale exits, which drains the same slice.

## Evidence

The first release kept the maximum of each total, so a forged credit state with a high debit total lowered anyone's payout. Now each piece of evidence yields a balance, and the highest counts; only
states, the owner's own exit and approvals set a floor under the debits. An exit keeps at most five pieces, one for each measure that can matter later.

My first version gave no credit state that floor. An honest exit with only a credit then got the balance of an empty channel's deposits, 100 instead of 60, which an old test caught.

## What the tests found

- Last books that arrived five blocks before the fallback were paid on at once, before the peers had the blocks: 10,000 instead of 9,100. Extending the open windows was not enough, since those had ended.
  The fallback now pays nothing for `W` blocks after last books.
- With watchtowers that return after the fallback, the simulation left money in the slice in 8 of about 600 seeds. They filed each channel's latest credit, to which deliveries cannot be added. They now file the last
  covered credit and the later receipts too.
- One seed lost a final payment. Two watchtowers held its block without knowing of the release, and dropped it because the books were frozen. That is right after attestations and wrong after the fallback.
- The audit counted a credit above frozen books twice, once as received and once as delivered. It now reports such a zone as unverified.
- One overpayment was the checker's mistake: it added deliveries to the receipts that it had seen, not to the zone's credit total.

I also removed 23 conditions from the contract, one at a time. The contract's own tests caught 22. The other is the delay after last books, whose test is the one that found it.

## A stale exit that one watchtower should have challenged

About one seed in 1,400 overpaid a stale exit in the fallback, always with two watchtowers cut off from the ledger.

| Guess | Result |
| --- | --- |
| The third watchtower lost its disk, so this is the fallback's stated limit, and the incident should drop only the two peers' claims | Wrong, and not applied. The blocks were on running peers that the third could reach |
| A peer without a ledger head refuses to serve unreleased blocks | True, but changing only that fixed none of 8 seeds |
| A peer without a ledger head also leaves its chains out of its heartbeats | With both changed, all 8 pass on the unchanged workload |

The peers had restarted during the partition, so they never got a first head. The third took their silence for absence, and challenged only with its own shorter chain.
Such a peer cannot know the current key generation, so it reports that of its last block, which it stored under that generation's cut. Its standing stays `FENCED`.
`FallbackTest` is the directed test.

Two seeds that seemed to underpay were the checker's mistake: it counted a delivered transfer and its unread credit. They pass once it reads that credit.

## The table of totals

Attesting from the history costs two or three index lookups and two block reads an exit, and either may be in the archive.

| Option | Verdict |
| --- | --- |
| Totals in the index | The index has an archived tier too |
| A table in memory | 72 bytes for each of 12.4 million channels is 900 MB, and it must still survive a restart |
| The zone's snapshot, which watchtowers store | It would tie them to the zone's format and digest |
| Reading the blocks again in the background | Decodes and hashes every entry twice |
| **Append a row for each entry, and merge into one file a zone when the rows reach a third of it** | Chosen. By calculation it writes about 580 bytes a payment on each watchtower. Not measured |

## Old logs

A log holds only instructions that took effect, so the first rules need no checks to replay, only their effects. That is one class of 80 lines and two methods of the exits. Three logs that the first
release wrote, with 103 reclaims and 11 holds, replay to the same event and summary hashes in each of their 910 blocks.
