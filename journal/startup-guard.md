# The start-up guard

## Problem

Raft assumes that a disk never forgets. A replica that returns with an old or empty disk can vote twice in a term, or help to elect a
log without an entry that it acknowledged. It cannot tell an old disk from a current one. In an earlier comparison, all four Raft
libraries lost acknowledged entries this way.

## Options

| Option | Verdict |
| --- | --- |
| Trust the disk | 65 of 300 fault schedules fail, and replicas diverge. |
| Guard only an empty disk | Not built: it misses a restored backup. |
| Rejoin under a new name | Not built: it needs a membership change, and the operator must know that the disk is old. |
| Probe both peers after every start | Chosen. 0 of 50,000 schedules fail. |

The price is availability: a replica that crashes while another is down waits for it. A new cluster needs all three replicas.

## Rules

1. A replica takes no part in Raft until both peers have answered its probe. A peer answers even while it waits itself, so a first
   start and a restart of all three need no special case.
2. A probed leader sets the prober's match index to 0. The peer syncs, then reports its term and last log position.
3. The prober stores the highest term with a vote for itself, so it votes for nobody else up to that term.
4. Until it has caught up, it neither asks for nor grants a vote for a log behind either report. It keeps probing, because an
   uncommitted entry in a report can vanish from every log.
5. It has caught up once it has applied the leader's commit index and an entry of the current term, and its synced log is not behind
   the reports.

A corrupt log or snapshot is renamed to `corrupt-*` with a warning, and the replica starts as if its disk were empty. Corruption found
while running stops the node, and the next start sets it aside.

## Messages in flight (replaced by numbers)

An acknowledgement sent before the restart may arrive after the probe. The first idea was to tag messages with the sender's random
incarnation. That fails on paper: a delayed probe of the old incarnation makes its messages valid again, and a counter on the disk cannot
order incarnations when the disk is what was lost.

So the receiver chooses a token, replaces it whenever the probing incarnation changes, and reveals it only in the reply. A stale probe
invalidates the live session for one round trip, but never revives a dead one.

## Evidence

`FaultSchedule` injects 40 faults per seed under load: crashes, power loss (also of all three, and inside disk operations), pauses,
partitions, loss, duplication, reordering, slow disks, leadership transfers, and old, empty or corrupt disks. Every applied command is
checked against every other replica's. Commits must resume with one replica cut off, and all three must catch up after healing.
The 50,000 seeds took 79 s on 10 threads. `RandomFaultTest` shows the failure without the guard by emptying probe replies in the network.

Each rule was then removed from the code, one at a time:

| Removed | Random seeds that fail, of 2,000 | A directed test fails |
| --- | --- | --- |
| The log position check (rule 4) | 458 | yes |
| A follower syncs before it acknowledges | 23 | yes |
| The leader counts only its synced entries | 13 | yes |
| The term and vote (rule 3) | 0 | yes |
| The match index reset (rule 2) | 0 | yes |
| Token replacement | 0 | yes |
| The sync before a probe reply | 0 | yes, added after this experiment |
| The sync before a vote | 0 | yes, added after this experiment |

Random schedules miss five of the eight, so the 50,000 seeds say little about those rules. The directed tests in `StartupGuardTest` and
`RaftLogTest` are what protects them.

## Limit

If a second replica loses its disk before the first has caught up, committed entries can be lost, and the guard does not detect it.

## A clean restart while another replica is down (now a record)

This stopped up to 16 zones until the third replica returned. The probes only serve to bound what the replica has promised, and at a clean shutdown it knows
that bound itself. It cannot keep it on its disk, so it sends its term and last position to one peer, and takes no further part. That peer keeps them in memory
and returns them to the next incarnation, in the place of the other peer's reply. This costs one message for each shutdown, and also works with an empty disk.

| Option | Verdict |
| --- | --- |
| A clean-shutdown marker on the disk | A backup has one too |
| Tell both peers | One start could use the first copy and promise more, and a later start with an old disk the second |
| **Tell one peer, which passes it to one incarnation** | Chosen. Every start that takes part has reached that peer, so the bound is never stale |

`FaultSchedule` draws clean restarts, with a peer cut off and a damaged disk. Leaving the group also ended a race: a follower could be elected while its
process waited for another group's handover, which the process had answered by handing over twice.

At first the message went to the peer that had sent last. Just after a leader's crash that is the leader, so the message was lost, and the group stopped until
the leader returned. Safety needs only that there is one copy, whichever peer has it. The replica now probes both peers and tells the first that answers, or
the last sender after 200 ms. If that peer then crashes, the next start still waits for both, as it must.

## A crash while another replica is down

A record in tmpfs let such a replica join beside one peer. It lost commits, and [was reverted](bugs/bug-restart-record-loses-commits.md).

## Exclude, then restart

One crash during the loss of a site stopped 11 of 16 zones until the site returned. A crashed replica cannot say what it promised, but it could have said so earlier: once a peer is silent,
every further promise is shared with the other one. So the survivors leave the shutdown's message beforehand, and stop working with the silent peer until they have taken it back.
[The architecture](../docs/architecture.md#start-up) has the rules, and `Membership` the argument. They replace the tokens and the shutdown message above.

The objection to counters was that a disk can lose them. But the peers' disks have them too, and refuse a lower one; its process then takes a higher one and discards its replies.

An exhaustive model of three nodes with one entry, two elections, two restarts and two records had no violation in 42 million states. It had atomic probes and readmissions, and no rule for continuity.
The code differs from it, or adds to it, in these points:

| Point | Reason |
| --- | --- |
| A higher number refuses the earlier process at once, and admits the later one after the sync. Messages wait meanwhile | With only the second half, a leader with a slow disk counted an acknowledgement of a wiped follower. That is safe, but a test forbade it |
| An exclusion starts on a message from the holder, not on a tick | The first version asked that the holder had been heard within 500 ms. In 1 of 300 schedules a replica then excluded one peer just after the other was cut off for good |
| An excluded peer's messages wait for its readmission | A snapshot chunk that takes 3 s looks like silence. It was dropped on arrival, and every retry too |
| A peer that cannot sync, or does not hear, counts as silent | It still sent heartbeats, so it was never excluded, but could not answer a restarted replica either (`PartialFailureTest`) |
| A withdrawal can travel through the member that it readmits | If the route between B and C broke while A was away, three running replicas had no quorum |
| A record is made once, not refreshed | A leader's newest entry may be in no other log, and a bound that no log reaches stops the group |
| Continuity needs both the author and the holder, at one time | The plan was that whoever joins through a continuous holder is continuous. Two restored replicas beside a lagging, continuous one then sign a height again, after one of them has left a record and restarted (`DoubleFaultTest.recordOfARestoredReplicaLetsNoLaggingHolderSign`) |
| Two continuous peers also pass continuity on | A zone without a quorum of watchtowers executes no batch, so restarts in turn lost it for good |

**The price** is a new wait. If A is cut off for a second and C is then lost, A and B used to go on when A returned, and now wait for C or its replacement. That is [an open bug](bugs/bug-returning-replica-waits-for-readmission.md), which `stale-file` meets.
Heartbeats add ten small messages a second to each replica, and the numbers 20 bytes to each message.
`RaftLogBenchmark` with 1,000 entries of 2 KB a second, on four shared cores, shows no cost: in three alternating runs, 572, 528 and 400 µs of CPU an entry before, and 480, 507 and 486 after. The median commit took 0.48 to 0.52 ms, and 0.51 to 0.54.

Each rule was removed from the code, one at a time. Random schedules again miss many.

| Removed | A directed test fails | `RandomMembershipTest`, 20,000 schedules, fails |
| --- | --- | --- |
| The need for a record; inheritance; the holder's confirmation; sequences; the receiver's number; the sender's number; discarding replies after a refusal; never excluding both | yes | yes |
| Dropping or refusing an excluded peer's record; only a joined holder; discarding a replaced process's reply; a new record for a new holder; the numbers' sync | yes | no |
| The exclusion itself; the record's term, its position and its author's bound; the numbers in a checkpoint; three conditions of continuity | yes | They are outside it |

## A witness (not built)

A replica that crashes within a second of another's loss still stops up to 16 zones. A fourth, log-only member would let it probe two of three peers, if commits
need three of four.

Its cost was estimated from a profile of a zone server (48 zones, nine servers, 30,000 payments a second). A follower's loop takes 8.1% of the server's
CPU, of which 4% applies entries, and each log's syncs take about 3%. The leader's extra stream adds 1 to 2%. So a witness would cost 8 to 9% of the
servers' CPU, which is just within a tenth. It was rejected for its other costs:

- It adds a third to the log's bytes, and both the CPU and the bytes of a payment are already above their targets.
- Every commit would wait for two remote syncs instead of one.
- It needs a server outside each triple, and existing groups would need a membership change, which the log does not have.
