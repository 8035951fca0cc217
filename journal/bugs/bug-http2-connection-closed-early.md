# A gateway closed HTTP/2 connections early

**Found by** a model-run review of the code. A model-run tester of the promises showed the second fault on real processes.

**How it showed.** After 200 cancelled requests in 30 s, a connection closed with all its streams, which behind a proxy belong to many clients. A `PING` on an idle connection closed it after 15 s instead of 60 s.

**Cause.** Netty's default limit on resets, and a request timeout that any input started.

**Fix.** The limit is 5,000 a second, a client's default request rate. Over HTTP/2, only a stream's own input starts a request timeout.

**Test.** `Http2ConnectionTest`.

**Cost.** None measured. The idle timeout still ends a connection with a TCP reset, as over HTTP/1.1.
