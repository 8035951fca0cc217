# A credit stream waits at an ordinary deposit while the ledger is down (open)

Found by a model-run review of [the fix that gave deliveries their references](bug-stream-omits-delivery-reference.md).

**Symptom.** Some zone has been sealed, a channel gets an ordinary deposit, and the ledger goes down before the deposit is read. `listen`, `watch`, `statement` and TypeScript streams stop at it,
and report later payments only when the ledger returns. Nothing is lost or reported wrongly.

**Cause.** A zone credits a delivered payment and a deposit with the same event, `LedgerEvent.Credited`, whose id is an opaque hash. Only the ledger knows which one it was.

**Why it is open.** No fix was built. A stream reports each credit once and in order, so passing the deposit could lose a payment's reference for good. Asking the sealed zones' watchtowers finds
some deliveries, but cannot show that a deposit is none. A fix needs a separate event for deliveries, and so changes the ledger's rules, the zones' blocks and what both SDKs verify.

**Test.** `deliveries.test.ts`, "without the ledger, a stream passes an ordinary deposit", expected to fail.
