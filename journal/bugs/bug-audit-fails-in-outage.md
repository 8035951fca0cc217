# The audit failed while any one zone was down

**Found by** a model-run review. The README had called it a limit, although P3 says "at any moment".

**How it showed.** From 10 s into an outage until the zone's recovery or seal, `nereid audit` exited with 1.

**Cause.** Only a checkpoint proved a zone, since a position without one needed no key and could replace a failing checkpoint.

**Fix.** A watchtower signs where the chain of a zone ends once the zone has missed two epochs. With two such slots, both verifiers accept the zone's
last signed books. A signature from the first missed epoch could precede a failing checkpoint. A watchtower does not sign after an inconsistent
checkpoint, so an outage hides no earlier failure. Each signs its own height, since the two can differ by the last blocks.

**Tests.** `AuditTest.provesSolvencyThroughoutAZonesOutage`, which also passed at 24 points of a block's life. The test that asserted the failure now
asserts it for two lost watchtowers. `mass-exit` and `lost-group` make the strict check before the seal again. The history checker's audit of each second
is still the partial one, since its faults include the loss of two watchtowers.

**Cost.** A new peer message and a signature domain. Released verifiers ignore the field, and still fail in an outage. A watchtower that restarts
while a peer is lost cannot sign, because it does not know that it has the zone's last block.
