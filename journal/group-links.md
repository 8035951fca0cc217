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
In two runs at full size and 30,000 payments a second, on hosts of different speed, a round's last checks took a mean of 1.2 and 3.8 ms.

## An idle network

128 zones on three servers, at one payment a second, with audits. One run each, at a load average of 77 and 55.

| Build | Zone servers, cores | Their writes, MB/s | Watchtowers, cores | Their writes, MB/s |
| --- | --- | --- | --- | --- |
| 38d83f2c | 0.9 | 1.0 | 0.4 | 1.7 |
| With group links, a compressed log and ZGC | 0.4 | 0.85 | 0.4 | 1.7 |

**An idle zone still writes its whole books in every epoch**: 48 bytes for each zone, in the checkpoint that the audit needs. The block encoding could pack them without changing a leaf's hash, which
would leave about 10 bytes for a link that was ever used. But the archive compares a re-encoded block with the stored bytes, and a page's outline holds offsets into them. So a stored block
must first say which encoding it has. That was not built.

## Not changed

| Idea | Why not |
| --- | --- |
| Another round interval than 5 to 10 ms | At full size, commits took 6 to 12 ms, so rounds were 10 ms apart, and the leader's loop already used 0.66 of a core. Local runs at 5 and 10 ms took 304 and 282 µs a payment, but both had a median of 137 ms at a load average of 100, so they decide nothing |
| The payer's receipt straight from the recipient's zone | It saves one hop of about 1 ms. A skeleton of the protocol had a median of 20 to 30 ms with it and 22 to 29 without, for 5% more CPU |
| Encoding receipts on a worker | They are about a tenth of the Java time of a leader's loop at full size, in pieces of microseconds. Two more thread wake-ups took 0.15 ms each there, and 2 to 4 ms at the p99 |
