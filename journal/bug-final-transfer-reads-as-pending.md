# A final transfer read as `pending`, without a mark

**Found by.** A model-run check of the promises; a model-run tester's record then showed 201 cases.

**Symptom.** While a recipient's zone was unreachable, a transfer that it had credited was `pending` in streams and batch responses, which looked the same as
one that was not final.

**Cause.** The sender's zone cannot know then. Only single reads said so, in a header.

**Fix.** A streamed record has `finality_unknown`, and a batch's response has the header. So over HTTP, `pending` without a mark always means "not final". The
SDKs were not changed: their `pending` is documented as "irrevocable, and not confirmed yet", which is true in both cases, and a caller acts alike on both.

**Test.** `FinalityMarkTest`. That the SDKs do not pass the mark on is open, and an expected failure in `UnknownFinalityTest`.

**Rejected.** A new status, which released clients would reject. Failing the read, which would stop a wallet for as long as another zone is down.

**Cost.** One JSON field, which released clients ignore, and one header. A partition still hides a final transfer's receipt; that cannot be avoided.
