# A gateway refused a sealed zone's history and evidence

**Found by.** A model-run tester of the clients' record.

**Symptom.** Once a sealed zone's servers ran again, a gateway answered `unavailable` to every read of `states`, `credits` and `evidence`, which the watchtowers
served.

**Cause.** A gateway routes those reads to a leader that calls itself confirmed. A leader without streams did so without any check, also when sealed or cut off
from its watchtowers.

**Fix.** In a network with gateways a leader confirms every 5 s, and a sealed zone never reports itself as confirmed.

**Test.** `GatewayFailoverTest.watchtowersServeHistoryOfASealedZoneWhoseReplicasHaveReturned` and `watchtowersServeHistoryWhileTheReplicasAreCutOffFromThem`.

**Rejected.** Repeating a read at the watchtowers after any `unavailable` of the leader: overloaded watchtowers cause that answer too, and would get each read
twice.

**Cost.** One probe of the watchtowers every 5 s for each zone. Reads still go to a leader for 10 s after it is cut off.
