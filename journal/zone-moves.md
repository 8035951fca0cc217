# Moving a zone between groups

## The problem

Groups were fixed by `init`. A hot zone shared its leader's loop with five others for good, and a server that was added later led nothing. A rebuild could give a zone a new log,
but it retires the key and waits for several ledger blocks. The target was a move under load that keeps the key, with a stall of at most 1 s, and that survives a kill at each step.

## Decisions

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Who decides which group signs | Records in the two logs. The topology only proposes | The topology: a node with an old disk has an old one. The ledger: a block takes 2 s, and a move would need it |
| The state's way to the target | Replayed from the watchtowers, then their blocks through the target's log | A snapshot and batches from the source's leader: a second bulk protocol, a buffer in that leader, and a new start at each of its elections |
| The end in the source | Two records: one appends a last block, and one follows its release and deletes the state | One record, after which the target stores the unreleased blocks. The source's leader could then still tell a recovering watchtower that nothing later was signed |
| Three old disks in the source | The last block. Any state without the handover lacks a released block, so `SigningGuard` refuses it | A new fence at the watchtowers. They fence by key generation, not by Raft term, and needed no change |
| Whom a watchtower answers | Both groups, while the topology lists the move | The group that spoke last, which flips with every probe of a follower |
| Who drives the handover | The two leaders | The command, whose death would leave the zone stalled |
| Loading the copy | On a worker, from steps that are the replicated state | On the event loop, as a rebuild does, which would stall the target's other zones |

The topology has three revisions: announced, started and finished. With one, a small zone was expected to move before the gossip had reached its watchtowers and gateways.
The zone is listed in its target from the first, so a new group is an ordinary one for certificates, directories and rebuilds.

## Measurements

One 4-CPU share of a busy machine ran the whole cluster and its load. Each figure is one run.

**A zone of 250,000 channels** (`dev --zones 4 --servers 3`, `bench --cluster` with a million shoppers at 2,000 batched payments a second for 100 s, load average 39 to 47).
All 199,387 payments were final. The slowest took 212 ms, and the slowest of each 2 s without a move 21 to 65 ms.

| Move | Command | Chunks in the log | Last block to leading |
| --- | --- | --- | --- |
| To another group | 20.4 s | 4.2 s | 77 ms |
| Back | 16.3 s | 2.0 s | 50 ms |
| To a new group | 17.5 s | 1.5 s | 36 ms |

The rest of the command is the replay from the watchtowers, and the journals' backfill at 20 MB/s. The source waits up to 50 ms for its journal's sync, which is most of the stall.

**`chaos --scenario move-zone --zones 6 --rate 500`**, the slowest payment of any zone in ms:

| Load average | No kill | Command killed | Node killed | Result |
| --- | --- | --- | --- | --- |
| About 110 | 631 | 939 | 1,071 | Missed the 1 s, with the target's leader killed after the handover. No payment failed |
| About 45 | 4,895 | | | Failed: a source replica halted (below). That figure may include payments from the start of the load, which the scenario now leaves out |
| About 38 | 798 | 734 | 568 | Passed |

The first moves of a run are the slowest: the JVMs still compile, and payments took 300 to 500 ms before any move. It was not run on an idle machine or on separate ones.

## What the tests found

- **A halt.** The source read a key file three times, and the command deleted it in between. It is now read once.
- **A moved zone had no continuity.** Its replicas compared the leader's digest with one that also covered the move's record. With one watchtower lost and one restarted, no new leader signed.
  The first 100 simulated seeds passed, and 2 of the next 300 showed it.

Each of these changes fails a case of `ZoneMoveTest`: no last block; finishing before its release; a moved key that starts from a cut; and that continuity bug.
Removing the target's repeated release notice fails none, although one case drops the source's notices. It was kept, since the watchtowers' other way to learn of that release was not traced.

A model-labelled review ran 93 further simulated cases, which all passed. 80 combined a phase, a victim and a fault (an empty or old disk, a pause, a partition, a power loss of whole groups),
and moved the zone back at once. The others stopped the ledger or replaced a key in mid-move. It found three faults:

- **Three restored watchtowers never recovered during a move**, in any phase. They ask both groups' journals under one name, and the target's empty answer ended each fetch before the source's arrived. A fetch now awaits both.
- **A zone could move into a log that was about to be dropped.** After `rebuild --no-wait` of the target, its hosts run the old log until they get the new key, so a key that was staged earlier passed every check.
  The zone then needed a rebuild. The command now compares the log generation again before it signs.
- **`rebuild --server` omitted a leaving or staged zone**, whose key that server holds. A stolen key stayed registered.

## What remains

- A group is named after its first zone: its certificates, log and messages carry that name. So that zone cannot leave, and no group can be removed. `rebalance` moves the other zones away from a hot first one.
- A watchtower that restarts between the two groups' blocks, while another is down, stalls the zone until that one returns. The target cannot be called continuous before its first batch: three restored disks would adopt the zone again.
- The target's journals take up to 1 GiB of backfill in all. Beyond that, the blocks before a move are only on the watchtowers, so all three must not return from backups that precede it.
- The key reaches the target's hosts as a copied file.
