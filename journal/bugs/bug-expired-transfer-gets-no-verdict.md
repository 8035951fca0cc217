# An expired transfer got no verdict

**Found by.** A model-run tester of overload (the full link), one of the clients' record (the empty channel), and one of the HTTP API (the absent zone, by
reading).

**Symptom.** While a recipient's zone could not release, expired transfers to it got `overloaded` for the whole outage. An expired transfer from a channel that
had received nothing got `unknown_channel` with an unknown outcome for ever. Conversely, `invalid_recipient` called the outcome known for a transfer that a zone
added later could sign.

**Cause.** `Admission` applied the shares, and looked for the channel, before it looked at the expiry.

**Fix.** An expired transfer bypasses the shares and their queues, and gets its signed refusal. `unknown_channel` has a known outcome once a released block is
past `expires_at`. So has [`invalid_recipient` for an absent zone](bug-invalid-recipient-then-signed.md).

A link is also down once its peer has credited nothing for 10 s while debits waited, so unexpired transfers to a stalled zone get a signed `link_down`. An overloaded peer
still credits something, and the first credit brings the link up again.

**Test.** `ExpiredTransferTest`.

**Rejected.** A signed refusal for the empty channel: it needs a new version of the rules, and lets any key write to blocks. Calling a link down when its oldest
debit is 2.5 s old: an overload would then refuse payments that it only delays.

**Cost.** None measured. An unexpired transfer to a stalled zone gets `overloaded` for the first 10 s, and is then refused where it could have become pending.
