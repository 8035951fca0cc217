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

The price is availability: a replica that loses power while another is down waits for it. A new cluster needs all three replicas.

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

## Messages in flight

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

## A clean restart while another replica is down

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

A killed process cannot announce its bound, so it keeps it in tmpfs as it goes (`RestartRecord`): the term, the synced position, and its session token for each peer.

1. The record is written after each sync, before the messages that waited for it. A replica that has joined but may still lack earlier promises has none.
2. A start ignores a record that its disk is behind. Otherwise it probes with the recorded tokens.
3. A peer confirms a token that it still accepts. A probe of a new incarnation with any other token invalidates it, and so does the new incarnation's first message.
4. A clean shutdown first removes the token of the peer that it does not tell.
5. A peer that has seen an incarnation both before and after another one confirms no successor of it.

**Why it is safe.** A process joins in one of three ways: with both replies, with an announced shutdown, or with a confirmed record. Suppose that peer B confirms the record on host X, and take the
first process that joined after its last write. It did not use that record, or it would have written it. With both replies, it has invalidated B's token. The shutdown that it could use is the
writer's, and went to B by rule 4. Any other shutdown or record was invalidated when the first process of X's record joined, by the same argument. So no such process exists, and the record
bounds every promise. Tokens are random and live only in the peer's memory, so a delayed probe or a restart of the peer can only invalidate one. The argument uses no disk and no clock. It assumes that each process has ended before the next one joins.

| Fault | Result |
| --- | --- |
| An old, empty or corrupt disk, without a reboot | It is behind the record, so the replica waits |
| A reboot, a restored disk image, a copied data directory, another host or container | There is no record. The probes invalidate the old one |
| A return to the former host | Its tokens are invalid |
| A copy of the tmpfs file is restored | The file holds its own change time, which a restore cannot set |
| `/dev/shm` is missing, full, not a tmpfs, or the file is locked or another user's | The process has no record, like one on another host |
| A peer or an interim process runs dceecdca | It confirms nothing and probes without a token |
| Two processes with one identity | Rule 5, at each peer that sees the earlier one return. See below for a peer that does not |
| A virtual machine resumes from a snapshot of its memory | A running process then has old promises in its heap, which no guard covered before either. If the process was stopped, its record is refused by each peer that a later process has sent a message. A peer that was cut off all that time confirms it. No rule can avoid that, if the same state may resume beside either peer |

Rule 5 does not cover this schedule, found by reasoning. Process 1 is paused on X. Process 2 joins on Y and crashes. Process 1 resumes, and commits with A while B is cut off. Process 3 starts on Y
while A is down, and B confirms its record, which lacks those commits. Before the record, the same happened if process 2 stopped cleanly and told B, or if process 1 resumed beside a lagging B.
No rule at the peers closes it: if A has restarted, process 1 looks like one that must go on while B is down, and process 3 like one that crashed while A is down.

This schedule and the last row are why the fault model now says that a replica must not return with old memory.

`RestartSchedule` restarts one replica 40 times, by crash, power loss or clean shutdown, with a peer cut off, on a new or a former machine, with or without a record, and with a current, old or empty disk.
0 of 2,000 seeds fail. Each rule was then removed:

| Removed | Random seeds that fail, of 2,000 | A directed test fails |
| --- | --- | --- |
| The record is outside backups | 75 | CI runs this variant |
| It is written after each sync (rule 1) | 12 | yes |
| There is none before the replica has caught up (rule 1) | 110 | yes |
| The disk must reach it (rule 2) | 134 | yes |
| The peer compares the token (rule 3) | 111 | yes |
| The first message invalidates the old token (rule 3) | 0 | yes |
| A clean shutdown keeps one token (rule 4) | 93 | yes |
| Overlapping incarnations (rule 5) | 0 | yes |
| A replica that joins without its record erases it | 0 | no: its probes have already invalidated the tokens |

The simulator runs one process for each name, so the test of rule 5 only injects a second one's probe.

## A witness (not built)

A replica that loses power while another is down still stops up to 16 zones. A fourth, log-only member would let it probe two of three peers, if commits
need three of four.

Its cost was estimated from a profile of a zone server (48 zones, nine servers, 30,000 payments a second). A follower's loop takes 8.1% of the server's
CPU, of which 4% applies entries, and each log's syncs take about 3%. The leader's extra stream adds 1 to 2%. So a witness would cost 8 to 9% of the
servers' CPU, which is just within a tenth. It was rejected for its other costs:

- It adds a third to the log's bytes, and both the CPU and the bytes of a payment are already above their targets.
- Every commit would wait for two remote syncs instead of one.
- It needs a server outside each triple, and existing groups would need a membership change, which the log does not have.
