# The cost of idle zones

## Problem

With 256 idle zones, release 38d83f2c sent 94 MB/s, and each of three watchtowers stored 140 GB a day. The targets are 10 MB/s and 10 GB. Each zone signs a checkpoint in each epoch of 2 s, and its books take 48 bytes for each zone, so 12 KB.

## Options

| Option | Verdict |
| --- | --- |
| An idle zone signs no checkpoint | The audit needs a signature for each epoch, so it would need a second kind of evidence, in both SDKs |
| A checkpoint entry without books | New execution rules, and the same change in the SDKs |
| Compress the books | Only unused links are zeros. A used one keeps a quarter of its bytes |
| **Keep the blocks, and never send or store books that the other side has** | Chosen. No signed byte, rule or audit changes, and it also works once every link has been used |

| Repeated data | By calculation, MB/s | Now |
| --- | --- | --- |
| Audit reports between the watchtowers | 9.6 | A request names the hash of the books that it has (`KnownBooks`) |
| Checkpoints to the watchtowers | 4.8 | The first transmission omits them, if the watchtower has the block before (`CheckpointBooks`) |
| Polls of the ledger's cursors | 4.3 | While they cover all of a zone's blocks, one in 16 is sent |
| A report of each zone in each heartbeat | 2.7 | The changed ones, and 32 others in turn (`ReportSelector`) |
| Checkpoints in the log | 1.6, stored | [Their changes](block-log.md#checkpoints) |

## Measurements

`nereid dev --zones 256 --servers 3` on four cores of a busy machine, run by a model. No link had been used. The bytes are the nodes' messages, without HTTP.

| Build; window | Sent, MB/s | A watchtower's log, GB a day | Cores |
| --- | --- | --- | --- |
| With whole heartbeats, and books in the reports of open epochs; 20 s | 8.6 | 7.2 | 2.0 |
| The same; 12 s, probably with the 16th poll | 12.5 | 7.2 | 1.8 |
| **All of the above**; 66 s | 5.1 | 8.0 | 1.9 |

The last run began while the cluster was still catching up. Its largest parts were the ledger's answers (1.3 MB/s), and acknowledgements, heartbeats and audit reports (0.4 each). `IdleCheckpointTest` covers used links.

**The first run never became idle.** The console scraped a group's `/metrics` once for each of its 85 zones, and rendering them took three quarters of each server's CPU time. It now scrapes each group once.

## What remains

- The ledger still gets each zone's whole books every 10 s, and writes 0.4 MB/s. The zone servers write 2.5 MB/s.
- More watchtowers and servers each add the audit's reports and the ledger's heads of 100 KB. That was not measured.
- On those four cores the start had stalled connections and links that went down, and some status requests timed out.
