# A restore hid paid invoices from a shop that polls

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** A shop had read up to sequence 4. After a restore, four new `invoice_paid` events got the sequences 2 to 5, so `after=4` returned one.

**Cause.** Sequences came from a counter in the database.

**Fix.** Each term starts its sequences above the network's time in microseconds. A server writes far fewer than a million events a second, so no
earlier term has used them.

**Rejected on paper.** A high-water mark in the wallet, which a restore of the whole machine takes back too. A log id that pollers must send, and a
command to run after each restore, which protect only those who use them.

**Test.** `MerchantFaultsIT.restoreGivesNoSequenceAndNoIdASecondMeaning`. Two tests of `MerchantServerIT` named events by the sequences 2, 3 and 20;
they now name the same events by their payments.

**Cost.** Sequences have 16 digits, and a gap at each change of leader, so `last_event - webhook_cursor` is no count across one. The guarantee needs
the clock of the network's nodes, or of the server while none answers, not to go back by more than the restore takes.
