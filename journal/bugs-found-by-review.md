# Bugs found by review

This is a model-labelled review of the zone and the watchtower store against P1-P5, by a model that
wrote neither. Each bug below was found by reading, and shown by a test that failed before its fix.

| Bug | Promise | Test | Fix |
| --- | --- | --- | --- |
| A rebuilt zone that lost its three disks again rebuilt itself from the same cut, and signed the heights after it a second time | P2 | `LostDisksTest.doesNotRebuildFromTheSameCutTwice` | Every term checks the watchtowers before it signs |
| With all three disks rolled back, the first leader refused to sign, but its followers counted as checked, and the next one signed | P2 | `checksAgainWhenAFollowerOfTheOldLogIsElected` | The same |
| That check took "no later block" from one watchtower, even an empty one | P2 | `ignoresTheAnswerOfOneWatchtowerThatLostItsDiskToo` | It needs the stored height, released or not, from two |
| A dead zone's acknowledged stale exit was paid 10,000 for a balance of 6,000: no two active watchtowers remained to release the debit | P1, P3 | `WatchtowerRecoveryTest.challengesAnAcknowledgedExitWithoutANoticeOfRelease` | Books on the ledger release the blocks up to them. It was suspected earlier, and fixed separately at the same time |
| A sealed zone's watchtower with an empty disk answered 200 with an empty history while it backfilled | P1 | `servesNoPartialHistoryWhileItBackfills` | It answers once it has caught up, or no peer has offered more for 2 s |
| `GET .../transfers/{id}` without `sequence` compared the id with state 1, and reported a final transfer as a conflict, which means abandoned | P1 | `ZoneReadsTest` | 400 |
| A peer's stolen key stopped a zone's leader with one segment of 17,000 transfers: the command had 4,454,340 bytes, and the limit is 4 MiB | P4 | `ForgedBlockTest.leaderDropsAPeersSegmentThatNoCommandCanHold` | Segments have a size limit, and a batch a budget in bytes |
| A stolen key stopped a watchtower, which other zones share, with books that overflow 128 bits | P5 | `dropsABlockWhoseBooksOverflow` | The block is dropped |
| A stolen key's stored block with an invalid proof stopped a watchtower at every read of that channel | P5 | `refusesAReadThatMeetsAnInvalidProof` | That read gets 503 |

By arithmetic, honest peers could pass the command limit too: 2,048 segments of one transfer each way
carry a header and a proof each, about 3.5 MB, beside 1 MB of submissions. This was not reproduced;
the budget in bytes covers it.

The check of the stored height costs a new leader one round trip to its watchtowers, and 30 ms more
if one is down. Waiting for all three would have cost a failover 1.2 s in that case. Asking only
watchtowers that have recovered would deadlock, since a watchtower with a lost peer needs a leader to
recover.

## Fuzzing

Jazzer found one small bug: a payout file with an unclosed quote gave the CSV library's own message,
without the file's name. It also passed Netty's limit of 128 pipelined requests; the server closes
that connection, so the target was wrong, not the server. The property tests found nothing. Almost all
parsing is one derived codec, which is the likely reason.

## The changed fault test

`StoreFaultTest.readStates` was changed after seed 129 failed. With the change reverted, that seed
still fails, and the watchtower's status at the failing read is `recovering`, with 221 blocks stored
and 220 released. The test reads the archive directly. A wallet gets 503 in that state, and a zone's
queries name a minimum height. So the test was wrong. Its replacement has the same faults, seeds and
equality check, and adds seed 129. No test covered those two gates through the HTTP API, though.
`WatchtowerRecoveryTest` now does, and found the sealed case above.

## The changed `drain` scenario

`drain` was changed to tolerate `link_down` on a starved machine. That reason is a timeout, and says nothing about liquidity, so the intent was right.
The change was wider, though. Without timing checks it accepted every reason but two, and it counted each miss toward the 80% that must move, so a link that
never came back would have passed. It now tolerates only `link_down`, `expired` and `timeout`, and only the payments that were outstanding when the
load stopped may be missing from the 80%.

## The second review

Another model-labelled review read the changes after commit 52fbd42.

| Bug | Promise | Test | Fix |
| --- | --- | --- | --- |
| A watchtower that restarted without the ledger stopped when its peers released a stolen key's block with two successors of one state: it verified the proof before it had the ledger's keys | P5 | `StateEquivocationTest.keepsAConflictThatItFindsBeforeItsFirstLedgerHead` | The lookups wait for the first ledger head |

One wrong guess: the wait for [last blocks](last-blocks.md) in `PayoutComparison` has no timeout, and a test showed that forged books
keep the audit from reporting an overpayment. With a timeout the cut was still incomplete, because it needs the block of those books
anyway. The timeout was dropped, and the limit is documented.

## A leader without watchtowers did not resign

A leader that reached its followers but not its watchtowers stalled the zone until the partition healed. One that alone lost the ledger let an exit seal
the zone. It now hands over after 3 s to a follower that has been ready for 2 s and has said so in the last 1.5 s. The last two conditions are there so that
the start and the end of a shared outage cause no election. A released block counts as contact, since an overloaded leader's queries can time out.
`ResignationTest` covers both cases, which failed before, and 20 shared outages. The review also found that a healthy leader would hand over to such a
replica, which is [fixed](tail-latency.md#changes).

## Open

- Channels cost one minor unit to open, and are never removed. The [channel limit](channel-limit.md) bounds the memory, but dust can
  still fill it.
- Books that a thief settles above the watchtowers' head keep every later audit cut incomplete, for all zones.
- The ledger's head gives the height of a zone's books but not the block's hash. A watchtower that
  holds a thief's fork, and is cut off from the zone and its peers, would release that fork.
- With three rolled-back replicas, the check still passes if the only two watchtowers that answer are
  an empty one and one that lags behind every lost block.
- A watchtower that has recovered may lag behind its zone, and its answers do not say by how much.
  The wallet asks all three and keeps the newest evidence.
