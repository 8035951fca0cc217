# The record of a killed key change made a later rebuild do nothing

**Found by** a model-run tester of upgrades and the operator's tools. Fixed.

**Symptom.** `rotate-key` was killed just after its registration, and the zone resumed. Within `W` blocks the zone lost its three disks. `rebuild` registered
no key, and waited for a leader that could not come.

**Cause.** `KeyReplacement` took any recent record of the current generation for its own interrupted run. The record of a killed `rebuild` had the same effect.

**Fix.** A rebuild ignores the record if a watchtower holds a block above that key's cut and the zone has no leader. Before the first such block, empty replicas
still load the cut's state under that key, so the record stays right.

**Test.** `InterruptedKeyChangeTest`.

**Cost.** A repeated `rebuild` that meets the resumed zone without a leader starts a further key change, as it would after a run that had finished.
