# A wallet of the first release reported a paid exit as failed

Found by a model-run tester of the operator's tools.

**Symptom.** After the upgrade, its `wallet exit` and `exit-status` failed with a malformed response, while the ledger paid. Its `history` failed on a `delivered` payment.

**Cause.** `ExitView` had lost the required fields `proven_sequence` and `held`, and `CursorView.Link` two more, under the same `/v1` routes. The status `delivered` and the phase
`awaiting_attestation` are new.

**Fix.** The four fields are derived from the others for JSON. The two new values stay, since no old one is true of a delivered payment or of an exit that lacks attestations. They
occur only after a seal, and the changelog has their upgrade step.

**Test.** `FirstReleaseFieldsTest`.

**Cost.** None: the binary formats are unchanged.
