# A hot merchant stayed throttled after a pause

**Found by.** A model-run tester of overload.

**Symptom.** With watchtowers 25 ms slower than their best, one pause of 1 s left a merchant at 4,100 of 5,000 payments a second, with rising latency, until the
load ended.

**Cause.** A congested destination's window held one target latency of work, and the target follows the lowest latency of the term. At any higher latency the
window shrank to its headroom, and the payments that it held back renewed the congestion.

**Fix.** The window holds at least 1.5 times the latency that payments had without congestion: [a low quantile](bug-gradual-surge-widens-window.md) of recent such intervals. So it grows
back to the earlier rate.

**Test.** `DestinationWindowTest`. On real processes the merchant was back at 5,000 a second 4 s after the pause. That one run also had a leader change, which resets the lowest latency, so it is weak evidence.

**Rejected.** A target that follows recent latencies: the senders' own queues raise those, so it would rise without end.

**Cost.** In a zone whose usual latency is above 17 ms, neighbors of a hot merchant wait longer during a congestion. A zone that turns slower during a
congestion is still limited while it stays slow.
