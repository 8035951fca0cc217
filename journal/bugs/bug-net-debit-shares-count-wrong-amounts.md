# The shares of the net debit cap counted the wrong amounts

**Found by.** A model-run tester of the clients' record. A model-run review of the code found the two faults of the loan.

**Symptom.** A payment of 1 got a signed `net_debit_cap` after a resubmission or an unfunded transfer of its sender in the same round. Two senders in one round
used the reserve up. A refused payment of the whole cap used the loan for 10 minutes, and each new leader granted another.

**Cause.** `OutflowShares` added to the applied outflow only the sender's own proposals, including those that the state machine would refuse or skip. It
recorded a loan at the proposal, in the leader's memory.

**Fix.** It decides at once only if the verdict is the same whether all unapplied proposals become debits or none does. Otherwise the payment waits until they
are applied. Shares are charged for debits only. Every replica notes the time of a loan when it executes the debit.

**The first fix caused a new bug**, which a model-run tester of the fixes found. It counted any proposal whose opening had a balance, so a channel with 0.01 could
claim a deposit and delay every larger payment of its zone by 1 to 3 s. A sender now counts only up to its title. A transfer above both its title and its share
waits once for the proposals before it, which may fund it, and is then refused.

**Test.** `NetDebitCapTest`.

**Rejected.** Predicting the state machine's verdict: it depends on credits in the same batch. Starting the interval at each election: a payment of the whole
bond would fail for 10 minutes after each start.

**Cost.** Near the reserve, a payment above its share can wait one more round, and gets `overloaded` after 2 s of that. The time of the last loan is in no
snapshot, so a replica that has restarted since can grant one early. No rule changed.
