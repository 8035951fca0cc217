# A final transfer read as `pending`, without a mark

**Found by.** A model-run check of the promises; a model-run tester's record then showed 201 cases.

**Symptom.** While a recipient's zone was unreachable, a transfer that it had credited was `pending` in streams, batch responses and every client, which looked the same as
one that was not final.

**Cause.** The sender's zone cannot know then. Only single reads said so, in a header that no client read.

**Fix.** A streamed record has `finality_unknown`, and a batch's response has the header. The first fix stopped there. Now both SDKs, the CLI, the merchant server and
the console mark every pending payment, unless it comes straight from a read without the server's mark. So `pending` without a mark means "not final".

**Test.** `FinalityMarkTest`, `UnknownFinalityTest` and `finality-mark.test.ts`.

**Rejected.** A new status, which released clients would reject. Failing the read, which would stop a wallet for as long as another zone is down.

**Cost.** One JSON field, which released clients ignore, and one header. Histories and the merchant server's rows are marked even if a node knew. A stream from
a server of dceecdca has no marks. A partition still hides a final transfer's receipt; that cannot be avoided.
