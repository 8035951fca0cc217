# A transfer could be signed after `invalid_recipient`, while a zone was added

**Found by** a model-run tester of the promises, by reading.

**How it showed.** A client paid an address in a zone that the sender's leader did not know yet, and got `invalid_recipient` with `outcome_known`. The operator restarted that leader and registered the zone before
the transfer expired, at most 30 s later. A delayed or resubmitted copy was then signed.

**Cause.** `Admission.findError` called the outcome known if the transfer expired within 30 s, and nothing keeps a registration that far from the last restart.

**Fix.** The outcome is known once a released block is past `expires_at`, as for `unknown_channel`, or if the zone's number is one that no network can have.

**Rejected.** Letting `operator register-zone` wait 30 s: the promise would rest on a command that a signed order can bypass.

**Tests.** `AddedZoneTest.signsNoTransferAfterAKnownInvalidRecipient`, `ExpiredTransferTest`.

**Cost.** A client of the HTTP API that pays to an absent zone gets the error at once, but its known outcome only after the expiry. Both SDKs' wallets check the zone before they sign, so they are unaffected.
