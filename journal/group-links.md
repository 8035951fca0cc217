# Links for each group, and verification on arrival

## Problem

Each pair of zones had its own link messages. With 48 zones, a leader's round sent about 19 frames, most with one transfer and its own copy of a 236-byte header. Each pair also exchanged a heartbeat
every 300 ms, with a signed ledger header: 7,500 messages a second at 48 zones and 218,000 at 256, by calculation. Every `wake` of a zone scanned all its links for input.

A round verified all its signatures after it had closed. At full size and 15,000 payments a second that took a mean of 3.3 ms, twice for each cross-zone payment.

## Options for the messages

| Option | Verdict |
| --- | --- |
| One frame for each group, with the counts of all pairs in every heartbeat | Needs no state, but its bytes still grow with the pairs |
| A hash of the counts in the heartbeat | The receiver cannot compute it while segments are in flight or being pulled |
| Acknowledged, retransmitted frames | A second recovery mechanism beside the pull from the watchtowers |
| **Numbered frames with only changes; after a gap the receiver asks for all counts** | Chosen. A heartbeat has 24 bytes, and the pull stays the only recovery |

Nine groups send 240 heartbeats a second between them, whatever the zone count. A zone that starts to lead, a segment that fails verification and a zone that is not registered yet all
ask for the counts in the same way, so no table of the peers' counts is kept. A group that serves no zone sends nothing, or the old replicas of a rebuilt group would attract its peers' frames.

The leader still visits each of its zones' links every 100 ms, without a message or an allocation.

## Options for verification

[Batches](batch-verification.md) cost 33 µs a signature at size 1, 11 at 16, 8.8 at 32 and 7.9 at 128.

| Option | Verdict |
| --- | --- |
| Each signature as it arrives | Four times the CPU |
| All on the loop | The busiest merchants' group is limited by its loop |
| **A round takes inputs while it is open. Each 32 signatures go to a worker, and the loop checks the rest at the end** | Chosen |

The gain in latency was not measured by itself: the machine had a load average of 40 to 130 on 32 cores.
