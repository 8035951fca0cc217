# Writing the TypeScript SDK from the documents

A protocol document is only known to be sufficient once someone implements it without the first implementation. The SDK was written from
`docs/` and `test-vectors/`. Where they were not enough, the fact came from the running CLI or cluster, or from the Java source named below, and
went into the documents.

The encoding, the Merkle and sum trees, the signature rule, the evidence checks, read tokens and the batch framing needed no other source.

| Gap | How it showed | Source of the fact | Fixed in |
| --- | --- | --- | --- |
| **Wrong:** the address checksum was said to cover the zone as a `u32`. It covers the 34-byte encoding | The zone rejected every address | Trying encodings against a test vector | protocol.md |
| The audit's checks were prose: no formula for balanced books, for closing an epoch or for the terms, and no rule for `no_block` or `compared_total` | No way to write the verifier | `AuditVerifier`, `Cut`, `Books.isBalanced` | audit.md |
| `client.json` had no specification, and a node's role is only in its name | No way to find a zone | A generated file | protocol.md |
| The invoice URI starts with a version byte, and `INVOICE` did not name its type | Decoding the CLI's URI | The CLI's output | merchants.md, protocol.md |
| The limit of an invoice's description | Guessed as 256 bytes, which was right | A constant in `Invoice` | merchants.md |
| A deposit's nonce comes from its reference. Without that rule, two SDKs would deposit one reference twice | Reading wallet.md's promise | One line of the Java wallet | protocol.md |
| Whether an empty page of a search means "none" | Paying once depends on it | The watchtower's page reader | protocol.md |
| Reads of a channel that has received nothing; the keep-alive interval | Needed for a new wallet and an idle timeout | The running cluster | protocol.md |
| The unit of times | Inferred | The test vectors | protocol.md |
| `refunded_payment_id` in a webhook | Seen in a statement, whose rows are a webhook's `data` | The CLI's output | merchants.md |

## The audit verifier, written twice

The first version took its formulas from the Java source, so a mistake there would have been in both verifiers. It was deleted unread and
written again by a model that had seen neither implementation. Its sources were `audit.md`, `protocol.md`, `formats.txt`, `schemas.json` and
`openapi.yaml`. The result's field names came from the tests and the console, and one recorded proof was at hand. The signature and hash checks
in `verifier.ts`, which came from `protocol.md` in the first place, were kept.

It passed the recorded proof and the tamper tests on its first run. The documents left these to inference, and now state them:

| Gap | Inferred |
| --- | --- |
| The value of `version` | 1 |
| The order of `zones` | By zone number |
| "A link's count" had no formula | The amount's formula with counts |
| Whether a zone's link to itself is a term; a link with no `reclaimed` element | It is; zero |
| The formulas of the proved and the attested payouts | `exit_payouts_seen` of zones with a checkpoint; the rest |
| Which total is reported as "titles" | Net of unseen payouts, since the console's four terms add up to the pool |

One guess about the SDK's own API was wrong: the result's `time` is a `Date`, and a `bigint` left two console pages blank until the console's type
check was run.

After it was committed, a comparison with `AuditVerifier` and `Cut` found no rule that differs. The independence has a limit: `audit.md`'s
formulas were themselves written from the Java source. So the exercise shows that the page is sufficient and that the code matches it, but an
error in the design would be in all three.

The recorded proof has no transfer in flight, reclaim or exit, and changing one field of it breaks the pool equation whether or not any other
rule is checked. `test/audit.test.ts` therefore builds 7 valid cuts, and 12 invalid ones in which the equation holds.

## Remaining gaps

The shared vectors have no audit, title proof, invoice or webhook. `sdk/typescript/test/fixtures/dev-cluster.json` holds one of each, recorded
from the Java servers and CLI. The wallet key file's encrypted form is still unspecified, so the SDK cannot read it.

## Bugs that testing found in the SDK

- A payment that waited for funds was overtaken by later ones in its batch. A batch now ends at the first call that must wait.
- An aborted stream stayed open until its token expired, 5 minutes later. With Node 20's `fetch` behind a wrapper, aborting the request's
  signal did not end the body. The cause in Node was not isolated; the SDK now cancels the body's reader itself.
