# A lagging watchtower of a sealed zone refused a revocation as `not_found`

Found by a model-run review of [the refusal for channels without history](bug-sealed-revocations-grow-log.md). Fixed.

**Symptom.** In the simulator, a watchtower that was cut off before a channel's first credit answered its owner's revocation with `not_found`, which no client retries. The delegate could still read at the other two.

**Cause.** `RevocationRoute` decided from a stale read.

**Fix.** A channel without a credit is read again as a current read, which is `unavailable` unless a second watchtower confirms the copy.

**Test.** `RevocationTest.laggingWatchtowerDoesNotDenyTheHistoryOfAChannel`.

**Cost.** One round trip to a peer for such a refusal.
