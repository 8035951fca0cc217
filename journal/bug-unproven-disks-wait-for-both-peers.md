# Reboots and simultaneous restarts wait for a node that is down (open)

What remains of [two](bug-crashed-replica-waits-for-both-peers.md) [fixed](bug-restarted-watchtower-waits-for-both-peers.md) bugs. Nothing is lost or answered wrongly: the nodes wait, since
their disks could be old.

| Fault | Effect | A fix would need |
| --- | --- | --- |
| One replica is down, and a second loses power or its `/dev/shm` | The group's zones stop until the first returns or is replaced | A [fourth member](startup-guard.md#a-witness-not-built). The two running nodes hold the same bytes as after a restore |
| One replica is down, and the other two restart at once | The same | Records that confirm each other. That would accept two replicas that both return to former hosts |
| One watchtower is lost, and a second restarts while two replicas reboot or all three restart | The zone stops until the first is replaced, and an exit can seal it | The same two changes |
| While a zone has no leader, two of its watchtowers restart at once, or one while another is down | They serve only stale reads until a leader returns or the zone is sealed | A record on the watchtowers, which has a counterexample if only one peer confirms it |

**Tests**, expected to fail: `DoubleFaultTest.zoneResumesAfterARebootOfOneReplicaWhileAnotherIsDown`, `DoubleFaultTest.zoneResumesAfterCrashesOfAllReplicasAndAWatchtowerWhileAnotherIsLost` and
`RestartsInOutageTest.serveCurrentReadsAfterTwoRestartAtOnce`.
