# A payee's continuous draws delayed its payer's own payments (fixed)

Found by a model-labelled review of grants.

**Symptom.** The payee of a hold captures 0.01 in a loop, with the Java SDK. In the simulator, at 100 captures a second, three payments of the payer took 16.7 s, 13.0 s and 0.5 s.
It lasted until the grant's limit was used up, and the payer cannot end a hold. No money was lost.

**Cause.** Each draw takes the channel's next sequence. After a conflict the payer reads the chain and signs again, and by then the next draw has taken that sequence too.
`SequenceReservations` gave a turn only to a capture.

**Fix.** `PayerTurns`: once the owner or a device has lost a sequence to a draw, the channel's draws wait for the payer's next outcome, for up to 1 s.
A payer can resubmit an old loser at any time, so 1 s separates its turns, and a hold's turn ends the payer's. A capture can therefore wait 1 s longer than before.
One queue for both kinds of turn was rejected without being built, since each turn of the payer would have cost a capture 2 s.

**Test.** `HostilePayeeTest.continuousCapturesDoNotBlockThePayersOwnPayments`, which was expected to fail and is otherwise unchanged.
