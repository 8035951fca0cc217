# A till behind a proxy's page showed a connection and got no credit

**Found by** a model-run tester of the TypeScript SDK.

**Symptom.** A proxy answered every request with status 200 and HTML. In 60 s, `onConnectionChange` reported nothing, and a final payment was missing.

**Cause.** Any status 200 counted as an open stream. The stream reopened within 2 s, which reset the 3 s timer each time.

**Fix.** A stream is open only if its `content-type` is `application/x-ndjson`. A gateway's first keep-alive takes 20 s, so the body cannot decide.
By reading, Java is not affected: after such a response it reads a page, whose failure it reports.

**Test.** `foreign-stream.test.ts`.

**Cost.** A custom `fetch` gets the check only if its responses have `headers`, as the standard one's do.
