# A restart during a ledger outage brought back the genesis keys

**Found by** a model-run tester of the clients' record. Fixed.

**Symptom.** Zone 0's key was rotated, the ledger was down, and a zone server restarted. It took over, and credited no payment from zone 0 until the ledger returned.
The tester's suspicion also held in the simulator: that leader credited a segment that was signed with the retired key of generation 0.

**Cause.** The key registry lived in memory, started from the genesis, and came only from the ledger. `ReadinessProbe` counted its own start as a ledger head,
so the leader, which had the keys, handed over to the restarted replica.

**Fix.** `RegistryStore` writes the head to the `key-registry` file before a changed registry is used, and sends it to the group's other replicas. A replica
that does not hear the ledger polls them. The file may be old, so a leader takes no peer zone's segment until the ledger or a replica has sent its process a head.
A follower reports no readiness before its first head.

**Tests.** `LedgerOutageTest`, with current, old and missing files.

**Cost.** One file, one sync for each change of the registry, and topic 52 from peer protocol 3 on. If no other replica of this release has a head, as early
in an upgrade, a leader that restarted during a ledger outage credits no cross-zone payment until the ledger returns.

**Later.** A peer could still confirm [an outdated head](bug-peer-confirms-old-keys.md). That fix writes the file for every head.
