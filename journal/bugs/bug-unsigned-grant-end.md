# A compromised gateway can make a paid charge `abandoned` (open)

Found by a model-labelled review, and reproduced in the Java SDK. The other paths were read.

**Symptom.** A gateway answers a draw's preparation with `grant_ended`. Both SDKs then report the charge as `abandoned`, and its lookup as `not_found`, although it is paid, or the gateway holds a signed draw that still can be.
The merchant server reports `charge_failed`, which the credit's `charge_paid` overrides. A false status ends a live hold or subscription there for good, so the merchant loses what it has not captured.
No reference is paid twice. A payer's wallet states nothing about money on that error: it reads the chain again, or fails the grant's call.

**Cause.** No signature covers the error or a `GrantStatus`.

**Why it is open.** The zone must sign "ended, and this reference is unpaid" with the request's nonce, as it signs `unpaid`, and a status too. That is a new message in the zone and both SDKs.
A revocation gives a proof of the end, but would itself end a live grant, and proves nothing about the reference.

**Test.** `LyingGatewayTest.endOfAnotherGrantDoesNotMakeAPaidChargeUnpaid`, expected to fail.
