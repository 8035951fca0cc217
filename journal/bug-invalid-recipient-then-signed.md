# A transfer can be signed after `invalid_recipient`, while a zone is added (open)

**Found by** a model-run tester of the promises, by reading.

**How it shows.** A client pays an address in a zone that the sender's leader does not know yet, and gets `invalid_recipient` with `outcome_known`. The operator restarts that leader and registers the zone before
the transfer expires, at most 30 s later. A delayed or resubmitted copy is then signed. The client must know the address before its zone exists.

**Cause.** `Admission.findError` calls the outcome known if the transfer expires within 30 s, and nothing keeps a registration that far from the last restart.

**Possible fixes, not tried.** `operator register-zone` waits until every replica has run the new topology for 30 s. Or the outcome is unknown until the expiry, which delays the error for every absent zone.

**Test.** `AddedZoneTest.signsNoTransferAfterAKnownInvalidRecipient`, expected to fail.
