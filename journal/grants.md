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
| One order revokes a key's payments and its reads, and its answer is a proof | [A gateway could fake the answer, or hide a grant from the list](bugs/bug-revocation-has-no-proof.md) | Revoking a device by its grant's id |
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

## Draws

A payee signs whole transfers, so that every signature still covers a state, but may not read the channel. Only the reservation was compared by running both ways.

| Decision | Reason | Rejected |
| --- | --- | --- |
| `prepare` searches and builds on one head | Two terms for a reference either share a sequence, or the later search finds the first. The zone needs no table, and the payer's own payment counts too | A set of charged references for each grant, which grows without a bound and misses a replaced mandate |
| The opening travels encrypted, under a key for each transfer | The leader keeps nothing between the requests, and a draw survives a leader change | A table of prepared openings, which a payee can fill |
| The zone signs `unpaid`, with the request's nonce | A gateway sees openings, so it could build terms on a later head and have a reference charged twice. The first draft had no nonce, and a model-labelled review showed that a replayed answer makes a paid charge `not_found` | |
| The zone also signs `ended` and each status, and no error decides a draw | [A gateway could make a paid charge `abandoned`](bugs/bug-unsigned-grant-end.md) | A revocation as the proof |
| The payee stores a draw before it sends it | Exactly-once does not need it, but a truthful refusal does: after a crash, an earlier draw can succeed once a freeze or a hold has ended | Waiting 30 s after each start before any refusal |
| `/v1/transfers` rejects new draws | `invalid_totals` against any later refusal is a free binary search for the totals | |
| Funds are checked last for a draw | With its own zone down, a payee could compare `insufficient_funds` with `link_down` | |
| An ended grant shows only the grantee's own payments | The zone keeps no ended rows, so it cannot tell one from a mandate that a revoked device has just signed. It must still show the last capture, which deletes the row | Keeping ended rows |
| Cancellations skip draws, and a payee has its own share of refusals | Each let a payer block its holds | |
| Holds take turns at the sequence, with 1 s between turns | With only "once in 10 s" for each hold, 10 holds would stop a channel for good. With only a limit for each channel, the payer's own hold would take every turn | |
| The SDK requires the recipient to be its own channel | The first version left that check to the caller, so a payer could have a capture pay its second channel | |
| Ending a mandate takes its terms | By id it relied on the unsigned list, and returned normally if a gateway omitted the row | |

**The reservation.** In the simulator a payer pays every millisecond for 1 s, and a capture starts after 200 ms. Without the reservation it is not final when the payer stops; with it, it is.
24 holds that conflict every 300 ms delay the payer's payments by at most 1.1 s.
The first version kept voided holds in the queue of turns, so a payer could queue any number by placing and voiding them; 40 of them kept a capture waiting for the whole 3 s of a test. Now only logged holds wait.
A wrong guess was that refused transfers of the whole balance would starve a large capture through the net debit shares: at 4 a millisecond it was still final within 3 s.

**Left.** Consecutive calls take 10 ms even when they only read, since `prepare` and the status share the leader's batches of read tokens; the fastest first call took 2 ms. That wait has since become [2 ms for each token](client-loop.md) of the last batch.
A refusal near the net debit cap can still show whether a title covers an amount above the sender's share. A hold reserves nothing of a policy's limit.

## Faults found by a model-labelled review

| Fault | Shown | Fix | Rejected |
| --- | --- | --- | --- |
| Both SDKs signed the next number after each `grant_ended`, which no signature covers | With a lying gateway, one `placeHold` of 100 let its payee capture 500, in the five rounds of the test | One call signs one number, and a wallet's calls run in turn. A race with another wallet is now an error | A zone that refuses a second grant of a label, or a revocation before the next number: the payee can drain and end each grant first |
| A grant starts 10 s early and expired a full lifetime after the call, so its last 10 s began another period | A mandate of 2 periods paid 3 times. A merchant server charges at each period's start | The expiry is cut to the end of the last whole period | An earlier expiry for every grant, which breaks short holds |
| Java's `getCharge` did not wait for the wallet's own draws, as TypeScript's does | `not_found` for a queued charge that was then paid | It waits for the payer's calls | |
| After a restore, a capture's credit updated a row that was lost | `hold_ended` said `ended` with 0 captured, for a hold that was captured whole | The credit inserts the row, and a hold's end waits for the credits from before the term | Stopping all charges until then, which would put them behind a backlog |

## TypeScript and the console

| Decision | Reason | Rejected |
| --- | --- | --- |
| The store keeps a split's parts while any transfer of it is unresolved | It keeps no final states, so a pending later member would be listed under its derived reference and its own amount | Keeping the first member's state |
| The feed's reader checks only the last header and the leaves | They prove every term. It reads 20,000 credits in 1.4 s, where a stream, which verifies each signature, takes 5.6 s. It builds no receipts, so it needs no signature of a transfer | Java's checks of every signature |
| A shop asks for a grant by a link to the wallet, and gets the evidence back in a fragment | Neither needs a route on the other, and no server logs a fragment | Copying JSON between pages |
| The wallet remembers each approved link | A label is idempotent only while its grant is open, so the browser's Back button could place a finished hold again, which only its payee can release | |
| The example shop hides a charge's reference | Its first version passed the merchant server's object to the shopper, who could pay 0.01 under a queued capture's reference | |

**The random fault test** first ran 36 references at once on one channel. It passed with the check for a live earlier draw removed, because another payment always took the late draw's sequence.
With 12 references in turn before the concurrent ones, 3 of 5 seeds fail for that change. The real code passed seeds 1 to 14.

## Cost

A batch counts a submission by its signatures, so a round of grantees' transfers takes no longer to verify than one of owners'. Each party verifies a grant
again with every transfer. A cache by grant id would halve that, and is not built. Expired rows are removed in block order, at most 256 channels a block.

A reader of the feed verifies the hash chain, each header and each transfer's signatures, which no Merkle leaf covers. A watchtower that is cut off returns empty pages, so after eight the reader asks the others.

### The feed's rate

The example read 13,000 to 18,000 payments a second. The guess was the one event loop, which decoded and hashed every block. The profile showed single signature verifications instead:
the batch verifier is used only after `Ed25519.startBatchWarmUp`, which the example never called, so `--add-modules` had done nothing. Each row is one run of 8 s, after 24 s of warm-up, that reads
the same 130,000 payments repeatedly, on 3 cores that also ran the watchtowers.

| Version | Payments a second | The reader's CPU | Of that, the loop | The watchtowers' CPU |
| --- | --- | --- | --- | --- |
| Before | 14,339 | 111 µs | 5.9 µs | 70 µs |
| Batch verification, and hashing on workers | 24,988 | 42 µs | 3.5 µs | 60 µs |

The hashing only moved, so the loop's column is its gain, and the reader's is that of the batches. No check was dropped. A watchtower now spends more than the reader: it decodes, hashes and encodes
each stored block, where it could send the stored bytes. That is not built.
