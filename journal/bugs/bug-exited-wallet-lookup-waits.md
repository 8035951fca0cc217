# An exited TypeScript wallet waits for lost watchtowers at each lookup (open)

**Found by** a model-run comparison of the two SDKs, by reading. It has not been run, and has no test.

**Symptom.** While another zone's watchtowers are lost, each lookup of an exited wallet takes about 6 s. A call with a shorter timeout is always `unknown`. No answer is wrong.

**Cause.** A closed channel searches every zone at each call, and `KeyChannels.searchZones` waits `WATCHTOWER_TIMEOUT_MILLIS` for a silent one before it asks the ledger.

**Possible fix.** Remember each sealed zone in which the search has found no channel, as Java's `ChannelSearch.sealedZones` does.
