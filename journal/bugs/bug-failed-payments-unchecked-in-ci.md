# "No payment fails" could not fail in CI

**Found by.** A model-run review of weakened tests.

**Symptom.** The scenarios of restarts, moves and lost servers passed in CI whatever became of their payments.

**Cause.** `ChaosRun.requireNoMisses` was a timing check, and CI turns those off.

**Fix.** Without timing checks it allows only `timeout`, `pending` and `expired`. Any other miss, such as `link_down` after a slow failover, fails the scenario.

**Test.** The scenarios of `ChaosIT` that call it.

**Cost.** A machine so starved that a failover takes 2.5 s now fails those scenarios.
