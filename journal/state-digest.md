# Verifying a zone's state

## Problem

Every file had checksums, and an old file has valid ones. One old snapshot chunk on a watchtower, or the old tail of one replica's snapshot,
gave a leader stale channels, and it signed a second successor of a spent state. Block headers commit to the books but not to the channels, and
their bytes cannot change. Execution rules had no version, so no fix could change the blocks that a log yields.

## Decisions

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| How rules change | Each batch names the lowest version that the replicas reported at their last start. The change is a block of its own | A separate log command: a rebuild sees only blocks. A configured height: it cannot know that every replica is ready |
| Where the digest is signed | The first entry of the block after a checkpoint | In the checkpoint entry: audits and title proofs would change their bytes |
| The digest | The sum of the rows' SHA-256 hashes, at two hashes for each write, plus a hash of the summary | A Merkle tree: replicas sample the digest every four entries, so each write would pay for a whole path |
| A watchtower's snapshot | Taken just before a checkpoint, and accepted once the replay after it reproduces a signed digest | Taken in the middle of a batch, at the digest itself: more code, and snapshots of the first release would need another rule |
| A replica's snapshot | The log record that names it holds a hash chain of its index and content, and the state's digest | An identity in each frame's checksum: it misses a state that was wrong when written |
| Damage found while running | A new snapshot from memory, which replaces the old one and the log | Starting empty: it takes a good state out of the quorum |
| A wrong clock | The median of the three replicas' clocks | A bound from the ledger's time: one wrong clock would then reach every zone |

## Limits

- The sum detects faults, and a generalized birthday attack forges it. [A lattice hash has replaced it](bugs/bug-state-digest-forgeable.md).
- A state of the first release has no signed digest, so its first leader replays the watchtowers' blocks from 1. That outage grows with history.
- Two wrong clocks in one zone still moved its time, until [the ledger's clock became a fourth](bugs/bug-two-wrong-clocks-move-block-time.md).
- The cost of the row hashes was not measured.

## Wrong guesses

- A replica counted as agreeing with a peer until that peer reported again. With the third replica dead, two that differed looked healthy. A comparison now expires after 5 s.
- The first signing check skipped every watchtower head below the released height, as merely lagging. A longer chain of other blocks passed it. A leader now waits for a head that it can compare.
  Waiting alone never ended once all watchtowers were restored and all replicas restarted, since only a serving leader said what was released. The waiting leader now says it.
- The leader timeout rose to eight times any stall, so a pause of 100 ms doubled the failover time. A first stall now adds only its length. The overload tests still pass, since their stalls repeat.
- The scenario `lost-zone-rebuild` assumed that a fenced zone keeps its serving leader. After any election the new leader rightly never serves, so the scenario now asks who leads the log.
  That cause is from reading the code: the failing seed passed in the one run that was made.
