# A restored wallet that had exited denied a payment of its own chain

**Found by** the simulation's check `WalletVerdicts`: seeds 30 and 400024483 on e94a9929, the commit that introduced it. No release had it.

**Symptom.** A Java wallet had lost its store and exited. A call for a reference that the channel had paid ended as `not_sent` with `channel_exiting`, which says that this channel never paid it.

**Cause.** That verdict required a search of the store's gap. A refresh stores the channel's latest state, but the gap below it opens only when the pipeline next catches up.
A call that ended between the two, at its timeout or when the search of another zone failed, saw no gap and needed no search.

**Fix.** While the latest state is above the confirmed one, `PaymentQueue.isUnpaidByEndedChain` requires a search up to the latest.

**Test.** `HomeZoneTest.restoredExitedChannelFindsAQueuedCallsPaymentWhileAnotherZoneIsSilent`.
