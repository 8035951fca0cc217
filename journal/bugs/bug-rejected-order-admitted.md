# An order executed after its final rejection

**Found by** a model-run tester of the ledger.

**How it showed.** A retransmitted first signature was rejected with `outcome_known`. A second signature, made before that and delayed, then executed.

**Cause.** The rejection of a void signature was not recorded. Also, 100,000 recorded rejections turned every further one into `queue_full`.

**Fix.** Every rejection is recorded. Beyond 100,000 the oldest is dropped, and all signatures up to its height expire.

**Test.** `ExpiringOrderTest.finalRejectionOfAVoidSignatureVoidsALaterOne` and `floodOfRejectionsKeepsEveryRejectionFinal`.

**Cost.** Under such a flood, a signature can expire before its 60 s, and the SDKs sign again.
