# A payee's continuous draws delay its payer's own payments (open)

Found by a model-labelled review of grants.

**Symptom.** The payee of a hold captures 0.01 in a loop, with the Java SDK. In the simulator, at 100 captures a second, three payments of the payer took 16.7 s, 13.0 s and 0.5 s.
A slower payer can time out. It lasts until the grant's limit is used up, which for a hold of 1,000.00 is about 17 minutes. The payer can end a mandate, but not a hold. No money is lost.

**Cause.** Each draw takes the channel's next sequence. After a conflict the payer reads the chain and signs again, and by then the next draw has taken that sequence too.
`SequenceReservations` gives a turn only to a capture.

**Why it is open.** No fix was built. The payer needs a turn of its own in `SequenceReservations`: after a conflict of the owner or a device, draws wait for that signer's next outcome, for up to 1 s.
That changes the leader's admission, so it needs the simulation's runs under faults.

**Test.** `HostilePayeeTest.continuousCapturesDoNotBlockThePayersOwnPayments`, expected to fail.
