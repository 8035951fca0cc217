# The archive

## The problem

Each of three watchtowers kept every raw block and its whole index for ever: 2.4 to 4 KB a payment, on disks. The targets were 500 bytes a payment
for all copies, a bounded local disk, pages in 250 ms, and payments and exits during an outage of the archive.

## Blocks

| Option | Verdict |
| --- | --- |
| Upload the segments as they are | Rejected. Each watchtower interleaves its zones differently, so nothing can be shared |
| Packs by zone and height, compressed with zstd | The first version. It was not measured: zstd cannot drop a hash that is computed from other fields |
| The same, with a model that predicts each field from the chunk's earlier entries | Chosen. With 4 zones, 790 bytes of blocks became 505 in one run, and 843 became 476 in another |
| A reference to the peer zone's block, in place of the repeated transfer, header and proof | Not built. By estimate 350 to 420 bytes at any zone count, against about 900 with 48 zones now. A read needs twice the chunks, each watchtower must decode every zone to verify its own, and one lost object damages other zones |

Watchtowers do not coordinate. Each looks for a block before it writes it, and a zone's three keep different numbers of segments, so the later two
only verify. An object's name holds its digest, so a late writer cannot replace a copy that another has relied on.

A digest that the object carries itself only finds accidents. So a read also checks the zone's signature, once per chunk, under the ledger's current
keys. That also drops blocks that a cut has voided, for which the first version compared key generations in the names.

## The index

The index had to leave the disk too, but an exit must find an idle channel's last state without the archive.

| Option | Verdict |
| --- | --- |
| Keep old runs in the archive directory | Needs a mount, and a failed write of the manifest's copy there halted the node |
| Find last states through the notes that are appended again | Rejected: a damaged note would turn into "no state", a wrong answer |
| One shared index for each zone | Not built. It needs a shared salt, and merges without a coordinator |
| Each watchtower archives its runs, and keeps a summary with each key's last record | Chosen: 31 bytes a payment for all three, and 59 once transfer ids were indexed. A damaged summary is rebuilt, and lookups use the archive until then |

Local merges were first limited to a sixteenth of `local_index_bytes`. Runs that could be neither merged nor archived yet then piled up, and pages in
`StoreFaultTest` ended early. The limit is now a quarter of the larger of that setting and the local runs.

## What the first version got wrong

- One unreleased block of a dead zone stopped all deletion. Such blocks are now appended again. A replay must not let the copy supersede its
  successors, or a power loss during the move would lose acknowledged blocks.
- A corrupt block in the oldest segment stopped the deletion until the next day's scrub. It now starts a repair.
- A rebuild of the index fetched a whole gap from the peers when one pack was damaged.
- Finding the books at a height would have replayed the archive from block 1. Nothing called it, so it was removed.

## The S3 client

`aws-lightweight-client-java` signs requests, has no dependencies, and has no credential chain that could contact a metadata service. Its default
transport follows redirects and cannot time out a write, so it runs on the JDK's HTTP client. A timeout of 2 s failed writes to SeaweedFS on an
overloaded machine; reads now have 5 s and writes 30 s.

## Results

Both runs total about 535 bytes a payment, so the target is missed by 7% with 4 zones. The first had page p99s of 341 ms for shoppers and 213 ms for
merchants, the second 199 and 325 ms, with load averages of 40 to 100 on 32 cores. The first run kept its load on while every node restarted, and
some transfers then took over 30 s. The second held the load back during the restart, and had no violation.

`archive-outage` first used index flushes of 256 records. It and `MaintenanceIT` broke the 30 s bound at a lowered priority and a load average of 200 to 300,
where a node took a minute to start. Both pass at normal priority. That the starvation was the only cause was not shown by a control run.

## Small blocks

The 535 bytes were flattered by an overloaded machine, which makes large blocks. With 4 zones the packs took 439 bytes a payment at 34 payments a block, and
569 at 7.9 although the encoding had improved. With 48 zones and 2.6 a block they took 724, and the indexes 82. **The target of 500 is missed, by 61% with 48 zones.**

| Change | Packs, on the recorded blocks of 34 payments | Verdict |
| --- | --- | --- |
| None | 439 bytes; 1.2 ms to decode a chunk | |
| Compute a peer header's root from its proof; store a repeated header or Merkle node once | 435 bytes; 1.2 ms | Adopted. On recorded blocks of 48 zones, 746 bytes became 706, and 0.8 ms became 1.05 |
| That, with chunks of 512 KiB; of 1 MiB | 421; 405 bytes, and 3.4; 4.5 ms | Rejected. Pages get slower, and the gain needs shoppers who repeat within a chunk |

Only references to the peer zone's blocks could approach the target. Besides the objections above, a scan of one zone would then decode all 48, and a new watchtower's
catch-up and an index rebuild are such scans. They were not built.

A page checked its 100 ms before each batch of 16 reads, so it could start one at 99 ms. It now starts only a batch that it expects to finish. With 4 zones a merchant's p99 was 312 ms
before and 182 ms after, but the machine was quieter too, so the change's own gain is not known. With 48 zones it was 220 ms before and 322 ms after.

## Not measured

A distant bucket, and years of index runs.

## At 30,000 payments a second

The questions for separate machines: does archiving keep up with 30,000 batched payments a second on one triple, and does a watchtower's heap stay bounded at 83,000?

Each row is one run of about four minutes: 16 zones on three servers, three watchtowers of 4 cores, and SeaweedFS on another machine. The log had four segments of 256 MiB, so that archiving started early. The payments add 28 MB/s to it.

| Build | Trimmed, MB/s | Watchtowers' cores; largest, GiB | Their collectors, cores | Payments' p99 in each minute, ms |
| --- | --- | --- | --- | --- |
| Two requests for each chunk; a step holds 16 MiB of decoded blocks | About 6 | 1.6 to 2.4; 2.2 | 0.37 to 0.61 | 17,695; 2,327; 218 |
| One request for a pack's chunks, which are decoded in turn; up to four threads | 19 | 1.7 to 1.9; 1.8 | 0.31 to 0.36 | 2,245; 1,004; 397 |

The hosts differed, and the changes were not measured alone. The first run had no bucket for its first 110 s. Both started on cold zone servers, which probably explains their first minutes.

**Archiving did not keep up.** A zone uploads its snapshot about every six minutes at this rate, and the blocks after it stay local. So with a log of 40 s, most trimmed blocks were appended again, and verified again with their copy's segment:
the log grew by 47 MB/s, and the copies took 42% of the archiving's CPU. With a log that is longer than that interval, the estimate is 33 MB/s. That was not measured.

**At 83,000 a second** without an archive, the three zone servers completed about 55,000. The watchtowers then took 1.0 to 1.8 cores, and 1.3 and 1.5 GiB. The third lost 2.1 cores to other tenants, lagged, and took 3.4 GiB. So 83,000 remains unmeasured, and would take 1.5 to 2.7 cores by estimate.

### Where the archiving's time goes

The guess after a [longer run](where-the-time-goes.md#other-loads) was that two threads wait for their uploads. But a trim that is behind has four, and it needs about as many cores as that run's machines had left.
`StoreBenchmark` with `-Darchives=true` stores 6,000 payments a second in 16 zones, and archives to a directory. Each row is one profile, on four shared cores:

| A channel pays every | The log holds | CPU a payment and watchtower | Finding the chains' last entries | Writing, reading back and comparing |
| --- | --- | --- | --- | --- |
| 3 s | 17 s, in few index files | About 35 µs | 15% | 59% |
| 6 s | 22 s, in about 65 flushes | About 50 µs | 38% | 40% |
| 107 s, so that most states stay local | 17 s | About 100 µs on the first watchtower | 43% | 23% |

So 30,000 payments a second need 1 to 3 cores of each watchtower, beside the 1.5 that storing them takes. More threads were not tried.

A chain's last entry was searched from the newest index file on, although any successor decides the question, and the largest file most likely has one.

| Search | Share of the archiving's CPU | Verdict |
| --- | --- | --- |
| From the oldest file that overlaps the log | 21% instead of 15% in the first row | Rejected: that file may end before the entry |
| From the oldest file that ends after the trimmed segment | 27% instead of 38% in the second row, and 12% fewer samples in all | Adopted. The first row was not run again, and may be slower |
