# Bytes that a zone server writes

## Problem

The three replicas' logs took 3.3 KB a payment, and their snapshots up to 3.5 KB, against a target of 7 KB for the whole system. A replica took a snapshot whenever its log had grown by the last one's size.

## Options

Measured on the files of a run with 16 zones and 410,000 channels, in pieces of one entry (18 KB) or one page of channels (214 KB). The times are CPU time on an oversubscribed machine.

| Codec | Log | Snapshot | ns a byte |
| --- | --- | --- | --- |
| LZ4, in Java | 0.82 | 0.58 | 3.5 to 4.4 |
| **Zstandard, level -1** | 0.77 | 0.50 | 3.3 to 3.4 |
| Zstandard, level 1 | 0.77 | 0.50 | 4.0 |

A compact layout with shared headers and short integers would save about as much, for a second codec of every type in a batch. It was not built. Compressing takes 1.7% of a zone server's CPU time.

A snapshot is now due after four times its size in log. With compression, snapshots then cost a fifth of the bytes for each payment that they did, and a restart replays 2.6 times as many payments, by calculation.

| Build; 16 zones, 210,000 channels, 6,000 payments a second | Zone servers' bytes a payment, with the release journal |
| --- | --- |
| 38d83f2c | 6,238 |
| Both changes; three runs | 5,369; 4,877; 4,480 |

The runs' rounds differed in size with the machine's load, and small rounds write more for each payment. Their snapshots were small, so these runs show little of that gain.

## What went wrong

- The simulation finds a synced transfer by searching the disks' writes for its signature. Compression splits a signature whose first or last byte extends a match, and 82 of 100 seeds
  reported `CommitThenSign`. The check now decompresses the frames that it finds.
- A group's state digest hashed its zones inside `Domain.hashUntagged`, whose buffer each zone's own hash resets. So it covered only the last zone: replicas did not compare the others,
  and a restored snapshot was not checked against them. Stored snapshots fix that value. Replicas now compare a fingerprint of all zones, and a snapshot names each zone's digest.
