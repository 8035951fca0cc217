# With three decimals, a split amount and amounts in fils were paid

**Found by** a model-run tester of the clients.

**How it showed.** In KWD, the unquoted `1250,750` was paid as 1250.000 with the reference `750`. Under `Amounts in fils`, 2500 was paid as dinars.

**Cause.** The patterns assumed at most two decimals, and only cents and pence were minor units.

**Fix.** The patterns use the currency's decimals. More minor units are listed, and whatever follows "amounts in" must be the network's currency.

**Test.** `PayoutFileTest.rejectsFileOfThreeDecimals`.
