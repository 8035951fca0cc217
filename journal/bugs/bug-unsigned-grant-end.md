# A compromised gateway could make a paid charge `abandoned`

Found by a model-labelled review.

**Symptom.** A gateway answered a draw's preparation with `grant_ended`. Both SDKs reported the charge as `abandoned`, and its lookup as `not_found`, although it was paid.
A false status ended a live hold or subscription at the merchant server for good. No reference was paid twice.

The fix uncovered a second path. A gateway could keep a signed draw and answer it with any error whose outcome is known. The SDKs then forgot the draw, reported `rejected` or signed another, and the kept draw could still be debited.

**Cause.** No signature covered an error or a `GrantStatus`, and the SDKs drew verdicts from both.

**Fix.** The zone signs two more answers with the request's nonce, behind the read barrier that they already had: `PreparedDraw.Ended` and `SignedGrantStatus`. Both are verified like `unpaid`, with the zone's newest key.
No error decides a draw: it stays stored, and is submitted again until a signed answer decides it. The merchant server's charges needed no change, since it retries after a failed verification. Its intake answers 503.

| Option | Why not |
| --- | --- |
| A revocation as the proof of the end | It would itself end a live grant, and proves nothing about the reference |
| A signed status, then an unsigned "not paid" | The gateway could still hide a payment from before the end |
| `ended` without `block_time` | A stored draw of another ended grant would never become void |
| A signature on each error | Errors come from many places, gateways included, and the preparation that follows one already decides |

**Cost.** One signature and one verification for each status and each `ended`; not measured. A draw that the zone really rejects, as for a recipient in no zone, reads `unknown` at the call's timeout instead of `rejected` at once.
A draw without an outcome under an ended grant delays the same reference under another grant until it expires, for up to 20 s.

**Left.** After its grant's end, a grantee that is not the recipient's key is still not shown another signer's payment. That protects the payer's history from a revoked device.

**Tests.** `LyingGatewayTest`, `MerchantLyingGatewayIT`, two gateway tests in TypeScript's `draws.test.ts`, and the cases of `test-vectors/draws.json`.
The simulation checks that no reference with `grant_ended` is ever drawn, and that the grant's status is then final.
