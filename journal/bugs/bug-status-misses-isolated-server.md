# `nereid status` was healthy while a server was cut off for 12 s

Found by a model-run check on separate machines.

**Symptom.** The network was reported healthy during two of three partitions of a leading server ([the run](../bugs-found-by-chaos.md)). All payments became final, but its zones had no spare replica.

**Cause.** The isolated replica answered the probe, and only `lagging` could have shown it, after its threshold.

**Fix.** The replica that hears the fewest peers is `disconnected`. A peer counts as silent after 5 s, and the probe watches for 5 s more, so a shorter partition stays unreported.

**Test.** `ConnectivityHealthTest.isolatedLeaderIsReportedWithinTwelveSeconds`.

**Cost.** None.
