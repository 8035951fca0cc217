# A gateway that was replaced on a new host lost its stream port

Found by a model-run tester of the operator's tools.

**Symptom.** The new gateway streamed on a free port, while `public_stream_url` still named 8443, and no option could set it.

**Cause.** `replace` built the new machine without a stream port.

**Fix.** A gateway behind a public URL keeps its HTTP and stream ports on any host, and `--stream-port` overrides the latter.

**Test.** `GatewayReplacementTest`.

**Cost.** None.
