# The history checker excused any audit and any pending read

**Found by** a model-run review of weakened tests.

**How it showed.** It did not: the checks could not fail. The audit of each second only had to be consistent, whatever its age and its unproved zones, and a missing one counted for nothing.
A server could excuse any `pending` status with `nereid-finality: unknown`, and only a channel's newest final transfer was compared.

**Cause.** Both checks were relaxed when the system failed them during a zone's outage.

**Fix.** The checker knows when a fault is active, and whether it touches only replicas and gateways. An audit must be served, recent and complete, except until 30 s after another
kind of fault. The header counts only until 30 s after a fault, or for a sealed zone. Every final transfer is compared.

**Test.** Six histories in `HistoryCheckerTest`. The simulation's faults overlap in all zones, so there only the last of the three changes has an effect.

**Cost.** Eight bytes for each final transfer in the checker.
