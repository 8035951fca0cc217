# A zone that was lost with its watchtowers blocked every procedure

Found by a model-run tester of the operator's tools.

**Symptom.** After the fallback had paid every exit, the replaced watchtowers failed `lagging` for ever. `status` failed, and `restart`, `add-zone` and every drain refused.

**Cause.** `HealthRules` and the watchtower's own check required the blocks up to the zone's books, which exist nowhere.

**Fix.** For a zone in the fallback, a watchtower lags only behind another watchtower, and lost history is a warning. Before the fallback it stays a problem, since a
restored backup can still avert the fallback. The watchtowers keep asking for the blocks. They must be replaced, as for any loss; no command unassigns a zone.

**Test.** `HealthProbeTest.lostHistoryOfAZoneInTheFallbackIsAWarning`.

**Cost.** None.
