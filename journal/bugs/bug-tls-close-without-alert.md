# A slow TLS reader got an end of stream without `close_notify`

**Found by.** A model-run review of the code.

**Symptom.** If the socket was full when a server closed a connection, the closing alert was dropped, and a strict client reported a truncated response.

**Cause.** `BoringSslHandler.close` closed the socket without waiting for the alert's write.

**Fix.** It waits for that write, for at most 3 s.

**Test.** `TlsCloseTest`.

**Cost.** Such a connection stays open for up to 3 s more.
