# Groups of zones

## Problem

A busy zone cost 100 µs a payment. 48 zones at 625 payments a second each cost 1,205 µs and wrote 27 KB, because 144 processes each paid for their own
syncs, connections and compiler. The targets at 30,000 payments a second were 350 µs, 7 KB and a p99 of 50 ms, watchtowers included.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What shares a log? | A fixed group of zones on three servers. An entry holds one batch for each zone | One Raft group a zone over a shared file, which a prototype found slower and about 10% dearer |
| Pacing | One round for the group once there is input and the last is 5 ms old, or a batch is full | The [adaptive pacer](pacing.md). In the prototype no interval cost 55% more CPU, and 10 ms saved 22% for 5 ms more at the median |
| Threads | One event loop for each group replica | One for the process, where following two groups would delay the third. The price is three ledger clients and sets of connections |
| Fencing | A key names its log's generation, so one zone is rebuilt by a log entry and a group by a new log | A new log for each key, which would stop all the group's zones to rotate one |
| Blocks to the watchtowers | A round's blocks leave in one write, as separate frames | A new message for a group's blocks, which would save only frame headers |

## Measurements

`bench --zones 48 --servers 9 --rate 30000 --hot-rate 5000 --seconds 20 --warmup-seconds 35`, with 100,000 accounts. These are single runs on a
shared 32-core machine at load averages of 33 to 97. Only the last sustained the rate, and no latency is meaningful. Shares are of one zone server's CPU profile.

| Build | Final a second | Zone servers, µs | Watchtowers, µs | Zone servers, KB | Watchtowers, KB |
| --- | --- | --- | --- | --- | --- |
| Groups, two runs | 23,533; 24,021 | 314; 315 | 110; 118 | 13.0; 16.4 | 5.4; 6.6 |
| No MicroRaft, one buffer for a peer's frames, encoded recent outcomes | 17,852 | 331 | 140 | 19.9 | 9.1 |
| No padding and few watermarks in [busy logs](durable-log.md) | 26,220 | 330 | 121 | 5.4 | 4.9 |
| Nearly the same build, while allocations were profiled | 29,905 | 341 | 142 | 5.7 | 5.1 |

So groups cut the cost to about 40% of the first release's, on other hardware, and both targets are missed. The noise hides the small changes in the totals:

| Change | Its own effect |
| --- | --- |
| Recent outcomes kept as bytes instead of objects | The collector's share was 14.6% and 12.6% before, and 7.4% after; but 12.4% in the most overloaded run |
| One buffer for a peer's frames | No gain that the profile shows |

## The interval between rounds

One run on twelve 4-core machines, with 12.4 million channels at 30,000 batched payments a second, changed the interval every 6 s. Each cell is the range of four generators.

| Interval | Median of the per-second p99, ms | Its 90th percentile, ms |
| --- | --- | --- |
| 5 ms | 118 to 123 | 169 to 178 |
| 8 ms | 94 to 97 | 124 to 136 |
| 11 ms | 93 to 96 | 111 to 118 |

The guess had been that a longer wait must lengthen the tail. But each server's network tunnel took 0.8 of a core, so packets queued, and a commit took 4 to 11 ms
although a sync took 1 to 3. A fast network should not pay for that, so the interval is now twice the mean commit latency, from 5 to 10 ms.

## Against the first release

The release (03deea7) and 624d2405 ran alternately on an otherwise idle 32-core AMD EPYC virtual machine. Every payment became final and every balance was right.
In the release's first run the virtual CPUs waited 24 s for the host's, and in the others under 4 s. `baseline` was not run again; its
[earlier figures](first-release-performance.md#one-32-core-machine) are from another machine.

    ./nereid bench --zones 48 --shoppers 200000 --merchants 15000 --rate 30000 --hot-rate 5000 --warmup-seconds 35 --seconds 15
    ./nereid bench --rate 100000 --warmup-seconds 30 --seconds 15

| Load | Figure | 03deea7 | 624d2405 |
| --- | --- | --- | --- |
| 48 zones, 30,000 a second | Zone processes | 144 | 9 |
| | p50, ms | 83; 78; 73 | 33; 33; 32 |
| | p99, ms | 195; 261; 176 | 64; 66; 64 |
| | Server CPU a payment, µs | 757; 758; 757 | 479; 478; 483 |
| | Of that, zones | 625; 644; 644 | 349; 350; 352 |
| | Of that, watchtowers | 129; 112; 111 | 130; 127; 129 |
| 4 zones, 100,000 a second | Zone processes | 12 | 12 |
| | Final a second | 99,500; 99,400; 99,400 | 83,200; 95,000; 73,900 |
| | p50, ms | 78; 55; 53 | 784; 332; 1,700 |
| | p99, ms | 533; 100; 194 | 5,530; 4,037; 8,544 |
| | Server CPU a payment, µs | 119; 98; 94 | 118; 119; 120 |
| | Of that, zones | 82; 71; 68 | 86; 86; 88 |
| | Of that, watchtowers | 36; 27; 26 | 32; 32; 32 |

At 48 zones the median p99 is a third of the release's and the CPU 63%, but this machine's targets of 50 ms, 200 µs and 7 KB (11.8 measured) are all missed.

**Four busy zones regressed**, where the target was no worse than the release. They cost 21% more CPU at the median, and no longer sustain the load. The generator
kept its schedule, with a lateness of at most 13 ms at p99, and it and the servers together used about 17 of the 32 cores. The cause is unknown: these runs were
not profiled, and the commits differ in much more than groups.

## What remains

The profile is flat: the leading loop 42% (10% in socket writes and TLS), signatures 18%, the two following loops 16%, syncs 12% and the collector 7%.
A block holds about three debits, so nearly every transfer travels with its own header and proof, and each replica logs both the debit's and the countersignature's.

- Compression was not built. Deflate at level 1 saved 27% of 300 log entries and 24% of 300 released blocks, for more CPU.
- Log segments are [not reused](durable-log.md#overwriting-deleted-segments).
- Snapshots still follow their own size in log, which doubles its bytes. At 1.4 million channels they took 3.2% of the profile, and the comparison of state digests 2.1%.
- Restoring a snapshot and replaying a rebuilt zone still run on the group's event loop.

## Failover

The leader timeout stays at 400 ms, because [a shorter one](tail-latency.md#failover-with-48-zones) deposes a leader at its first stall. In `GroupTest`, on virtual
time, a payment into a group whose leader has just gone silent is final within 500 ms. The Java SDK now asks the other replicas every 50 ms, instead of every 100 to 150.
One run of `chaos --scenario kill-server --zones 8` on the shared machine, with cold JVMs and a load average near 40, had a longest failover of 1,462 ms in four.

## Simulation

Half of the seeds draw a group size of 2 or 3. A group's zones lose their replicas together, and each is then rebuilt or sealed by itself. The first 1,250
seeds found no fault in groups, and one deadlock that needs none: watchtowers that were all restored waited for the block of the ledger's books, a power loss had taken it from the
leader's journal, and the next leader waited for them before it signed. It now resends the blocks that the ledger's hash proves.

## Beside the prototype on the same machines

The prototype has only the messages, syncs and signatures, with direct receipts and cursors. It ran just before the product, on twelve 4-core machines at 30,000 payments a second.

| | p50, ms | p99, ms | CPU, µs | Written, KB | Cores that the worst machine lost to other tenants |
| --- | --- | --- | --- | --- | --- |
| Prototype, three warm runs of 10 s | 36; 42; 28 | 83; 96; 121 | 249; 249; 251 | 4.6; 4.6; 4.7 | 1.9 to 2.4 |
| Product, one run of 240 s with 12.4 million channels | 46 | 164 | 409 | 15.8 | 1.2 |

So these hosts did not allow 50 ms even for the prototype. The product takes 1.6 times its CPU, and writes 3.4 times its bytes.
