# A zone could move into a log that a running command was replacing (fixed)

Found by a model's reading of `ZoneMover`.

**Symptom.** `rebuild`, or `rotate-key` of a group's only zone, starts a new log for the group. A move that was announced between that command's plan and its registration went into the old log,
which the replicas then dropped. The zone stopped until its own key was replaced.

**Cause.** The move compared the target's registered keys, which change last. The key's command had read the topology only at its start.

**Fix.** Both take the deployment's lock. The move refuses to sign while the target has the record of a change that starts a log and is not registered, for at most a challenge window.
The key's command writes that record under the lock, and refuses if the group has gained a zone since its plan. It has retired nothing by then, and its repetition includes that zone in the plan.
Two copies of the deployment's directory share no lock, so they are not covered.

**Test.** `MoveZoneIT.moveAndNewLogOfItsTargetExcludeEachOther`, for both orders. It checks the refusals; the stopped zone itself was not reproduced.
