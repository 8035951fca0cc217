# `nereid status` was healthy while a follower had no route to another zone

Found by `PartitionHealthTest`, which was then narrowed to payments within one zone.

**Symptom.** A follower could not reach another zone's leader. `status` succeeded, `operator restart` handed the zone to that follower, and payments between the two zones failed.

**Cause.** Only leaders send to other zones, so nothing measured a follower's routes.

**Fix.** Each group replica sends a heartbeat to the other groups' replicas once a second, and `GET /v1/status` lists the silent ones. The probe reports one end of each broken route as
`disconnected`: the follower if the other end is a working leader, and otherwise the end with more broken routes. `restart` then refuses to stop that replica's peers.
A route to a node that is down, isolated or of an earlier release is not judged.

**Tests.** `PartitionHealthTest` pays in both directions between the zones while each process is stopped, and also cuts routes between followers. Two cases in `ConnectivityHealthTest`.

**Cost.** A connection, and one empty message a second in each direction, between any two replicas of different groups. Before, only leaders dialled them.
An election can still choose such a follower; `link_down` then reports it.
