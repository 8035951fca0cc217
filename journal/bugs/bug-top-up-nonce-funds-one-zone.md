# One `--nonce` funded the top-up of only one zone

Found by a model-run tester of the operator's tools.

**Symptom.** `top-up-bond --fund-from KEY --nonce X` with one amount for two zones moved the money once. The second top-up failed, or spent the operator's own balance.
Its record then made a run without `--nonce` fail too. With `--nonce`, a dry run checked no balance.

**Cause.** A top-up's id names its zone, but that of the funding deposit did not.

**Fix.** The deposit's nonce is a hash of the given one and the zone. A deposit under the given nonce, which an earlier release made, still counts, so that no repeat funds twice.
Until the deposit exists, the source's balance is checked, in a dry run too. Without `--fund-from` the ledger cannot say whether a nonce is used, and the dry run says so.

**Tests.** `ZoneOperatorTest.oneNonceFundsEachZonesTopUpOnce` and `repeatsNoFundingOfATopUpThatAnEarlierReleaseBegan`, and `DryRunIT`.

**Cost.** Up to four more ledger reads. A nonce that an earlier release used cannot fund another zone.
