# Three rounds instead of four

## The question

A cross-zone payment waits for four quorum rounds in sequence: a commit and a release in each zone. Does it gain if the recipient's zone commits a provisional debit while the sender's zone still stores it?
The gain is a round trip and a sync, and the cost is packets, so only separate machines can tell.

**It gained nothing, and is not built.**

## The experiment

Model-run, in the [skeleton](where-the-time-goes.md#the-limit), which has the protocol's messages, syncs and signatures but no state machine. The added flow:

1. On signing a block, the sender's leader also sends its debits to each recipient's leader.
2. Each watchtower acknowledges the block to those leaders too.
3. The recipient's leader verifies and commits the debits at once. It executes that log entry, and every later one, only when two watchtowers have acknowledged each of its source blocks.

The full design also logs a verdict for each entry, and drops a source that is not released 2 ms after the commit. The skeleton only waits, and counts the waits over 2 ms.

Nine servers, 3 watchtowers and 4 generators had 4 cores each, at 30,000 payments a second. The flows alternated in phases of 6 s.
The hosts were unusually busy: the worst lost about 2.5 of its 4 cores throughout, and the skeleton cannot move a leader away from it. Each figure is the worst generator's.

| Flow; round interval | p50 of each run, ms | p99 of each run, ms | CPU, µs |
| --- | --- | --- | --- |
| Four rounds; 5 ms | 41, 53, 51, 44, 32 | 251, 343, 379, 328, 268 | 298-310 |
| Three rounds; 5 ms | 49, 73, 61, 48, 42 | 477, 248, 600, 379, 409 | 293-306 |
| Four rounds, and receipts straight from the recipient's zone; 2 ms | 43, 67, 54, 35, 31 | 554, 460, 477, 319, 171 | 359-387 |
| Three rounds, with those receipts; 2 ms | 102, 79, 98, 38, 35 | 672, 594, 673, 360, 449 | 333-368 |
| **Sites 10, 20 and 30 ms apart** | | | |
| Four rounds; 5 ms | 138, 148, 135 | 1,100, 461, 743 | 303-306 |
| Four rounds, with those receipts | 140, 142, 131 | 1,225, 565, 586 | 299-310 |
| Three rounds, with those receipts | 158, 145, 147 | 877, 939, 550 | 284-298 |

Three rounds had the higher median in all 13 pairs.

## Why

A group's log entry has debits from nearly every other group, so it waits for the **slowest** of their releases, and holds back the group's own debits behind it. With four rounds, each payment waits only for its own source.
Of the blocks with provisional debits, 69% waited over 2 ms after their commit, and 80% with distant sites. The design's rule would have dropped and resent a source in each of those, which adds a round instead of saving one.

The guess was that distant sites would favour the flow. They do not, because the sources' release times then differ by as much as a round takes.

On quiet hosts in one site the releases are closer together, and the flow may gain up to one commit, about 3 ms. That was not measured. It would not pay for a second way to execute an entry, or for a group that waits on another's rebuild.
