# A hold that the merchant server rejected stayed reserved

Found by a model-labelled review, and reproduced.

**Symptom.** After a 400 for a hold's amount or lifetime, the shopper's money stayed reserved for up to 30 days. Only the payee can void a hold, and the server had no row for it.

**Fix.** The request voids the hold before it answers. Three rejected holds stay, since voiding them could cost the merchant an authorization: one with another order's label, which anyone who has seen it can present;
the accepted one of that id; and one that has only too little time left, which a request from before a restore may have accepted.

**Test.** `MerchantGrantsIT.voidsOnlyTheRejectedHoldsThatTheirOrdersCanNeverHaveAccepted`.
