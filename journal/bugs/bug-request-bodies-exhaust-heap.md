# Bodies of stream requests exhausted a gateway's heap

**Found by.** A model-run tester of the HTTP API.

**Symptom.** 4,057 stream requests with a body of 1 MB each, from keys without a channel, ended a gateway with `OutOfMemoryError`.

**Cause.** A body left the budget of 64 MiB when its exchange started, and the exchange kept it until its end.

**Fix.** The server discards the body of a `GET`, `HEAD` or `OPTIONS` as it arrives. Any other body counts until its handler takes it or the exchange ends. A
stream drops its headers and query when it starts. The same reading found that 16 KiB of short header lines take hundreds of kilobytes of heap, so a request may
have 128 lines and 128 query parameters.

**Test.** `HttpBudgetsTest.dropsTheBodyOfARead`, `countsABodyUntilItsHandlerTakesIt` and `refusesTooManyHeaderLinesOrQueryParameters`.

**Rejected.** Counting headers toward the body budget: waiting reads could then keep batches of payments out.

**Cost.** A request with over 128 header lines gets 413.
