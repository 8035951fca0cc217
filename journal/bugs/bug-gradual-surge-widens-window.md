# A gradual surge made a hot merchant's neighbors wait longer

**Found by** a timed run of `hot-zone`. The [fix for a throttled hot merchant](bug-hot-merchant-stays-throttled.md) caused it.

**Symptom.** The neighbors' median latency was 155 ms, where [earlier builds](../fairness.md) had 30 to 46 ms.

**Cause.** The window holds 1.5 times the usual latency, which was the median of the last 2 s without congestion. A load that rises for longer than that had already raised it.

**Fix.** The usual latency is the lower quartile of the last 10 s.

**Test.** `DestinationWindowTest.staysShortWhenTheSurgeTakesSecondsToCongestTheZone`. Runs on a busy machine varied too much to compare.

**Cost.** A zone that turns slower within 7.5 s before a congestion limits its hot merchant while it stays slow.
