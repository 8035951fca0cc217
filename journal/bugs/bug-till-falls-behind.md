# A TypeScript till fell behind a busy channel

**Found by** a model-run tester of shops.

**Symptom.** At 500 payments a second, a till with a `FileStore` got its credits later and later: after a median of 11 s in a run of 25 s, against 5 s with the SDK of dceecdca.

**Cause.** A stream stored each chunk of the connection, a few credits, before it read the next, and each write replaces a document of up to 3 MB.
[Keeping every credit that an exit needs](bug-balance-stores-too-few-credits.md) had made that document larger.

**Fix.** A stream reads on while it verifies and stores, and the next write takes everything that has arrived.
On three shared cores, one run each, the median delay fell from 15.6 s to 0.16 s, and the till's CPU time from 38 s to 14 s.

**Test.** `stream-backlog.test.ts`.

**Cost.** A stream buffers up to 2 MB.
