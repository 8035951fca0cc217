# Grants, policies and the feed

## Problem

A phone, a merchant and a compliance service each need a limited power over a channel, while an owner's plain transfer keeps its bytes and the
ledger's exit rules do not change. The options were compared by reasoning, not built.

## Formats

| Decision | Reason | Rejected |
| --- | --- | --- |
| A transfer has version 2 exactly if it has a `grant_id` or a `split` | One encoding for each value, and no change to a plain transfer's id | A version field that the sender chooses |
| The grant travels inside `SignedTransfer` | Every receipt, segment, claim and page then carries it, and `SignedTransfer.addTo` is the only rule. No path can forget it | A second field in each kind of evidence; a table of grants at peers and the ledger |
| Grants have consecutive numbers per channel | One counter proves that an ended grant cannot return, so it needs no row | A set of revoked ids, which grows without a bound |
| The parts of one payment are a `split`, not a `link` | A link is already the stream between two zones | |
| A split's later transfers have derived references | A search by reference finds the payment once | The same reference in each |
| A channel's grants and policy are one immutable byte array | A snapshot and the digest take it without a copy, and a channel without one costs nothing | Objects in the channel's row |

## Authority

| Decision | Reason | Rejected |
| --- | --- | --- |
| The enabling order and the service keys are in the signed topology | It already spreads without a restart and cannot be rolled back. Only a leader's admission reads it, so replay is unaffected | A genesis field, which changes the network id's format; a ledger claim, which changes the ledger's rules |
| One order revokes a key's payments and its reads, and its answer is a proof | [A gateway could fake the answer, or hide a grant from the list](bug-revocation-has-no-proof.md) | Revoking a device by its grant's id |
| An order that ends a live grant or replaces a policy is verified before it reaches the leader, and has its own queue | Any key could fill the revocations' queue with orders that change nothing, and those also took every slot of a round from grants and freezes | A queue for each channel: keys are free |
| Only the owner voids a grant number | The zone cannot know whose grant it is, so a thief could void the owner's next device | |
| A zone refuses a grant to a revoked key | That key can never read again, and may be on the stolen device | |
| An exit keeps the devices' rows | Their reads must stay revocable | |
| A grant needs an open channel | Anyone can sign for an unopened one, so it would be free state | |
| A policy order opens a channel | An address must be frozen before its first deposit | |
| Repeating a logged grant logs it again | A lost response needs a proof of inclusion, and a replica keeps no old blocks | An index of grants at the watchtowers |
| A grantee gets `sequence_taken` or `grant_ended` in place of a conflict's winner | With winners, a revoked device could read the whole chain | |
| Only the owner and devices cancel transfers in flight | A payee could otherwise stop its payer's other payments | |
| Devices sign at most 24 of a channel's 32 grants | The owner cannot end a hold, so a thief could block the replacement of the phone | |
| A freeze stops withdrawals too | They are debits. The exit remains, so a freeze takes nothing | |

## Splits

| Decision | Reason | Rejected |
| --- | --- | --- |
| Members are ordinary submissions, which the leader collects after their verification | Gateways, the batch format and resubmissions stay as they are | A request type for a whole split, in every layer |
| The state machine checks completeness itself | A leader may admit only a prefix, and then nothing is logged | Undoing a partial admission |
| A `payment_limit` applies to the sum | Sixteen parts to one recipient would otherwise multiply it | |
| Near the net debit cap, a split is refused where a transfer would wait | A member that waits for its predecessors' debits would wait forever | Deferring the split as a unit, which may be worth building if such refusals are seen |
| An invoice's `amount` is the total, and `shares` lists only the other recipients | A program that confirms `amount` shows what the payer loses, and no sum can disagree with it | A list of all parts |
| The wallet treats the first member as the payment, and follows the others by sequence | The debit is atomic, so once-per-reference, orphans and restores need no second mechanism | A call for each member, by its derived reference, which a plain payment can copy |
| Each recipient refunds its own part | An automatic refund of the total would let a payer who is also the platform drain the seller | A limit of the total for the seller |

A model-run review of the zone's rules for splits found that a lone member under an ended grant got `incomplete_split` if its sequence was free and `grant_ended` otherwise, so a revoked
device could watch the channel's activity. Members from keys without a channel could also fill the collector. Both are now answered alone. The review found no fault in the ledger's
handling of version 2 evidence, and `GrantEvidenceTest` now covers it.

## Cost

A batch counts a submission by its signatures, so a round of grantees' transfers takes no longer to verify than one of owners'. Each party verifies a grant
again with every transfer. A cache by grant id would halve that, and is not built. Expired rows are removed in block order, at most 256 channels a block.

A reader of the feed verifies the hash chain, each header and each transfer's signatures, which no Merkle leaf covers. A watchtower that is cut off returns empty pages, so after eight the reader asks the others.
