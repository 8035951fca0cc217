# Repairing a watchtower's files

## The problem

Each of these took one fault, on real processes:

- A snapshot chunk with its previous content passed its checksum, and a key rotation then loaded it: two final successors of one state.
- An index file from before an index rebuild had the same name and run id, so it passed too, and the node served empty history.
- An unreadable sector halted the node at every read.
- One flipped bit, and a later index rebuild, renamed the whole log and copied it again, which filled a disk that was 60% full.
- A start without the archive took the log for corrupt.
- Each archived segment held a descriptor.

## Identity

An envelope now covers the network and the file's role and name. That is not enough for a log, whose earlier life on the same node has the
same names, so a log draws a random id, which every frame's checksum covers. Index pages already covered their run's id, which is now random
instead of counted. Files of the first format stay readable and have no identity. A snapshot's manifest therefore also holds digests, or a
first-format chunk would pass under a new manifest. The identity names no node, so that one watchtower's backup can seed another.

## Options for the repair

None of the rejected ones was built; they lost on paper.

| Option | Why not |
| --- | --- |
| Copy a peer's segment file | Each watchtower interleaves its zones differently, so no peer has that file |
| Rewind to an earlier checkpoint, and refetch everything after the damage | Needs up to twice the disk, and the duties would see heights fall |
| Build a second index in the background, and swap | Reads the whole log for one bad page; 12 to 18 days after a year at peak, by extrapolation |
| Store a full checkpoint with each run | About 120 KB a run with 48 zones, by estimate, in a manifest that is written at each flush |

Chosen: the index maps a damaged range of the log to heights, and those blocks are appended as replacements. Each run stores a boundary of
two log positions and one block id a zone, so a damaged run is derived again from its own part of the log. That scan follows the hash chain
back from each release, because a lost record may have superseded any other. The manifest is the only file whose loss costs a full pass, so
there are two copies.

A hole that is met while the index is being built is the awkward case, since a zone's chain cannot continue without its books. If little
follows the hole, the chain ends there and peers supply the rest. Otherwise it resumes at the next stored books, and the run is recorded without a
file, which makes it a damaged run like any other. Always resuming would be simpler, but a flipped bit near the log's end would then fail
every zone's reads until a peer answers.

Archived segments are opened for each call instead of through a cache of descriptors. My first version turned a full descriptor table into
a halt that way; a failed open now fails only the read, and is not taken for damage.

## All watchtowers restored

The replicas forgot a block once it was released, so nobody could supply it.

| Option | Why not |
| --- | --- |
| Execute the Raft log again | It reaches back only to the last snapshot, which may be a second old |
| Keep blocks in every replica's memory | 64 MiB is a minute or two at peak, and a restart loses it |
| A journal on all three replicas | Followers neither sign nor encode blocks |

Chosen: the leader appends each released block to a journal, synced every 50 ms off the payment's path, and watchtowers ask all three
replicas. A crash would leave a gap of one sync between two leaders' journals, so a batch lets the followers forget only the blocks that
are synced in it. The cost is one more write of each block, and 20 syncs a second, on the leader. It was not benchmarked.

The simulation then failed 3 of 100 seeds with stale reads: three restored watchtowers agree with each other, and so count as recovered.
I had expected that to be closed by making recovery also reach the ledger's books and a leader's released height. But while the zone is
unreachable and the books are old, nothing distinguishes the restore from three restarts. So the procedure keeps clients away, and so does the simulation.

## Witnesses

A new leader took any two stored heights. An empty watchtower and a lagging one then let a zone with empty disks sign a height twice.
Only recovered watchtowers answer now. The price is a stall when one watchtower is down and another restarts while the zone has no leader.
Letting a replica that has run without a break vouch for itself would avoid it, but that replica may lag too.
[Two such replicas](watchtowers.md#a-new-leader-while-one-watchtower-is-lost) suffice.
