# An offline payer's exit was paid what a merchant server had drawn

Found by a model-labelled review, and reproduced.

**Symptom.** A payer and a merchant shared a zone, which was lost with its watchtowers. After a capture of 30,000 from 100,000, the payer's exit was paid 100,000, from the other channels' money.
The review had named a payer in another zone. That exit was already paid 70,000, since the merchant's watchtowers file the debit.

**Cause.** The payer's wallet lacks draws, and the merchant server ran no `ExitChallenger`.

**Fix.** Each server passes the draws of its credit feed to one, before it reports them. A challenger that reads the credits itself would verify and store every payment a second time,
and one that starts at a seal could no longer read them. Draws from before this change, or from before a wallet's first start, are not in the store.

**Test.** `MerchantChallengeIT`.
