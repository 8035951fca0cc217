# The first epoch of a zone's outage had no audit proof

Found by a model-run tester of the operator's tools, which verified every epoch of a run on real processes.

**Symptom.** `nereid audit --epoch N` failed with "zones [0, 2] are unproved" for the first epoch that a dead zone missed, with all watchtowers healthy. If the zone was then sealed, it failed for good.

**Cause.** A watchtower attests a zone's last block once the zone has missed two epochs, and counted them up to the requested epoch. For the first missed epoch that count is always one.

**Fix.** It counts up to the last epoch that the ledger has closed. So it attests the first missed epoch from the time at which it would attest the second.

**Test.** `AuditTest.provesEveryPastEpochOfAZonesOutage`.

**Cost.** None: the messages and the verifiers are unchanged.
