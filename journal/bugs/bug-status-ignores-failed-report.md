# `status` called a node healthy whose checks it could not read

Found by a model-run review of the console's fix of the same fault.

**Symptom.** If `GET /v1/status` succeeded and `GET /v1/node` failed, `nereid status` printed "Healthy.", and `operator restart` would stop that node's peers.
A node with a wrong clock was not reported either, although a second one [moves block time](bug-two-wrong-clocks-move-block-time.md).

**Cause.** `HealthProbe` dropped the second request's error, and compared no clocks.

**Fix.** The error is the problem `health_unknown`, except for the first release's 404. A clock over 15 s from the median is a warning, since payments go on.

**Tests.** `HealthProbeTest.nodeWhoseChecksCannotBeReadIsNotHealthy` and `wrongClockIsAWarningUnlessItIsTheCallers`.

**Cost.** None.
