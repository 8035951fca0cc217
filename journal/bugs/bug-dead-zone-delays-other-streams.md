# A dead zone delayed the streams of healthy zones

**Found by.** A model-run tester of overload.

**Symptom.** With 100 streams of a dead zone catching up at a gateway, a state stream of another zone got nothing for 30 s.

**Cause.** All zones shared one `StreamBudget`, which each page of the dead zone held until its timeout of 4 s.

**Fix.** Each zone has its own budget. Also, a stream whose failed page was replaced by pushed records sends keep-alives again.

**Test.** `GatewayBoundsTest.streamsThatCatchUpOnADeadZoneDelayNoOtherZone`.

**Cost.** A gateway's loop can fetch 2,048 records for each zone, instead of in all.
