# A compromised gateway can make a payment read as rejected (open)

Found by a model-labelled review, by reading. It was not reproduced.

**Symptom.** A gateway keeps a signed transfer, and answers with an error. The wallet reports `abandoned` with the reason `rejected`, and the gateway can still submit the transfer until it expires.

**Cause.** No signature covers the rejection of a malformed transfer, and the wallet takes that error as its outcome.

**Why it is open.** The wallet could report `unknown` until the transfer has expired or lost its sequence, as [a draw now does](bug-unsigned-grant-end.md). That also changes how a split's first member is ended, and is not built.
