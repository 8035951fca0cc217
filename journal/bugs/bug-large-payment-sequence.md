# A payment sequence of 2^62 or more got 503

**Found by** a model-run review of the merchant server.

**How it showed.** A refund or a read of such a payment was answered as if the zone were down, so a client would retry it for ever.

**Cause.** The merchant server accepted any positive sequence, and the zone rejected its read as malformed.

**Fix.** Both check `StatePage.MAX_SEQUENCE`, and the answer is 400.

**Test.** `MerchantServerIT`, among the refunds' errors.

**Cost.** None.
