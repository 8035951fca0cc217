# A TypeScript deposit moved money after `close()`

**Found by** a model-run tester of the TypeScript SDK.

**Symptom.** `close()` resolved while a deposit waited for its first response. The deposit then sent its order, moved 700 and threw `StoreError`. Streams stayed open, and `exit` went on too.

**Cause.** `close()` ended only the payment queue.

**Fix.** The wallet has one abort signal, which every call and stream follows through `ChannelEndpoint`. No request starts with an aborted signal, and a new call on a closed wallet throws.
An order that was already sent can still take effect, so the manual now says what a `TimeoutError` of `deposit` and `exit` means. In Java, `close` stops the event loop.

**Test.** `call-limits.test.ts`.

**Cost.** A closed wallet no longer serves reads. `getChannel` does.
