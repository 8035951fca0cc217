# Three copies of the ledger

The ledger was one process with one disk. Without it netting stopped at once and payments within an hour, and no backup could revive it, since a start from an old log forks the chain.

## Fitting it on the zones' log

`RaftLog` expects a state that fits in a snapshot, and a machine that changes only by committed commands. The ledger has neither: its blocks are never deleted, its contract
takes up to 2.6 GiB, and a block is built by executing claims. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A snapshot of the log | Three record counts in the ledger's own files. A copy that lacks records fetches them from a peer before it installs the snapshot (`prepareRestore`) | The blocks in the snapshot: each one would rewrite the whole history, and each start would verify it. Installing first and fetching later: that copy could be elected, and lead only hours later |
| What is replicated | The unsigned header with its instructions, and the additions to `transfers/` and `zone-blocks/`. Each copy executes, compares and signs | Every accepted claim, with a queue on each copy. It would keep the queue across a failover, but a flood of claims would reach three disks, and the lanes' state would need a stored format |
| A leader's block that is not committed | It loads the contract again, as a start does | Proposing it again when re-elected: the successor may have told a client that an order in it has expired. A copy-on-write snapshot before each block: a restore rebuilds every index, so it is hardly cheaper than a load, and every block would pay |
| Reads | An empty command after the read, shared by all that wait | A lease, which trusts clocks. A heartbeat round, which saves the sync but adds messages to the zones' log |
| One member | `SingleMemberLog`, which stores nothing, under the same `Leader` and `Chain` | `RaftLog` without peers: a second log on that disk would bring void blocks back after the documented restore of `blocks/` |
| Finding the leader | A follower forwards calls, and nodes subscribe to all three | Redirects: a released wallet ignores a hint outside its one URL |

Two things that a single process never had to get right: `not_found` was sent without waiting for the disk, and is a wrong answer from a deposed leader. And a deposed leader that is shown
its successor's header must not take it for a lost block and halt. Both now wait for a commit.

## Blocks that precede the log

An existing ledger's blocks are in no entry, so three empty logs look equally current, and a copy with half the blocks could be elected and sign the next height again.
Each copy therefore fetches before every start of its log: all that one joined peer has, or all that both have once neither still runs alone.

The first plan switched a running ledger to its copies when it fetched the new topology. Its own `client.json` would then still list one process, and after the loss of its disk it would have
signed block 1 again. So only the installed file makes it a member, which costs the procedure one restart.

## Wrong guesses

| Guess | What happened | Change |
| --- | --- | --- |
| The zones' election rules suit the ledger | In a mass exit of 100,000 channels on four shared cores, the leader changed four times without a fault: twice by the 400 ms timeout, and twice by the handover from a slow server, whose load followed it. Each lost the queue | A timeout of 3 s, and no handover for slowness. One more such run had no needless election |
| A damaged block only needs the operator | In seed 1834 the leader answered 503 for a block that both followers held, and they forwarded to it. The log's check `data_damaged` had also replaced the chain's, so `status` would have passed | A leader that fails a check hands over, and the log's metrics have a label |
| The log's files show that a ledger has copies | A model-run tester restarted the ledger while one copy was down, and then went back to one process. The log had never started, so nothing refused that, but a copy had joined on the ledger's earlier answer, and later signed its heights again (`LedgerCopyFaultTest`) | A marker is synced before the first answer, and `operator restart` waits for both copies |
| A node should subscribe at once to a new leader | Found by reading: while a deposed leader still announces itself, each subscription gets two answers, and each answer caused another subscription | Only the periodic renewal subscribes |

## Measurements

Model-run, on four cores of a shared AMD EPYC at a machine load of 50 to 265, with all processes on one disk.

| `chaos` | Fault | Next block after |
| --- | --- | --- |
| `ledger-failover`, 3,000 exits, blocks of 200 ms | The leader is killed, and its disk deleted | 0.6 and 0.7 s |
| `ledger-failover`, 100,000 exits, blocks of 25 ms | The same | 0.4 and 0.2 s; after the change of the timeout, 0.2 and 0.6 s |
| `lost-site`, blocks of 2 s, timeout of 400 ms | The leader is paused with its site | 2.5, 2.4 and 2.5 s |
| `lost-site`, timeout of 3 s | The same | 5.3, 5.1 and 5.0 s |

Every exit was paid exactly. In the large runs, 76,164 and 79,424 exits were in no block after the failover, and were filed again.
Both `lost-site` runs missed their bounds on the payments' p99, and one zone of the second resumed after 1,048 ms.

`GET /v1/accounts/KEY`, 500 in sequence on one connection, three runs after a warm-up, in ms:

| Server | p50 | p99 |
| --- | --- | --- |
| 38d83f2c | 0.26, 0.19, 0.12 | 0.6, 3.7, 0.3 |
| One process | 0.28, 0.16, 0.12 | 0.6, 0.5, 0.4 |
| The leader of three | 0.81, 0.70, 0.66 | 5.7, 6.8, 6.9 |
| A follower | 0.63, 0.59, 0.56 | 6.9, 5.8, 4.8 |
| A gateway, one process | 0.76, 0.40, 0.35 | 22.0, 21.5, 21.0 |
| A gateway, three copies | 0.98, 0.94, 0.95 | 19.4, 21.7, 22.6 |

The follower ran after the leader, in warmer JVMs. Between sites a read also waits for one or two round trips, which was not measured. An idle network of two zones commits 4 entries a second.

About half of the simulation's seeds have copies. Of the first 1,500, only 1834 failed. After its fix 621 more passed, and of another 2,000 only 21490 failed, on `StoreThenRelease` for a zone's second block.

`exit-after-failover.py` passed with the real 38d83f2c, with and without a gateway. Without one, the wallet found the replaced copy at its new address.

## What remains

- A failover loses the queue, as a restart does.
- A replaced copy fetches 1 MiB a round trip and executes every block. Its time on a long history was not measured.
- Nothing reads old blocks in the background, so a copy learns of damage only when a block is requested, and the operator then empties it.
- Without gateways, a released wallet reaches only the copy `ledger`.
