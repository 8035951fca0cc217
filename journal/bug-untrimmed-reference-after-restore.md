# A restored key pays a first-release reference again without its white space

**Open. Found by** a model-run tester of the wallet.

**How it shows.** The first release paid `"order-1 "`. A wallet that lacks that state, after a restore or on another device, pays `"order-1"`. The
two have one canonical form, so it should be a repeat. The unchanged text is recognized, and so is either text by a Java store that holds the state.

**Cause.** Watchtowers index the signed bytes, and a wallet cannot list every text that trims to its own.

**Options.** Searching for common variants would multiply the reads of every payment, and still miss some. The real fix is an index entry under
the canonical form, with a query parameter, since released clients reject a match whose bytes differ. Existing indexes would have to be built again.

**Test.** `UntrimmedReferenceTest.restoredKeyRecognizesTheTrimmedText`, which is expected to fail.
