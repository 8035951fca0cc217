# Losing a site

`chaos --scenario lost-site` pauses a third of the servers, watchtowers and gateways, for each of three sites in turn. A pause closes no connection, so every peer and client must time out.
The runs below had one ledger process, in the first site; each site now takes the leader of its [copies](ledger-copies.md). The bounds are the targets: every zone pays again within 1 s, and p99 is at most twice its usual value from 5 s on and during the return.

Model-run, with 4 zones at 300 payments a second, on 8 shared cores at a machine load of 57 to 81. Every payment became final, and P1 to P5 held. The bounds were missed.

| Run | Site | Every zone has a leader | Every zone pays | p99 before; without the site; during its return |
| --- | --- | --- | --- | --- |
| 1 | 0 | Not measured | 7.8 s | 735; 8,575; 503 ms |
| 1 | 1 | Not measured | 8.3 s | 31; 7,871; 215 ms |
| 1 | 2 | Not measured | 8.1 s | 63; 29; 163 ms |
| 2 | 0 | 0.05 s, since it led none | 0.2 s | 435; 84; 269 ms |
| 2 | 1 | 0.01 s, since it led none | 0.1 s | 28; 70; 166 ms |
| 2 | 2 | 0.6 s | 8.7 s | 24; 595; 397 ms |

The first guess for the 8 s was the elections, so the second run timed them apart. The delay equals `Exchange.TIMEOUT`, after which the batch submitter gives up a request to its gateway.
Since the submitter [probes a silent gateway](slow-gateways.md#a-gateway-that-goes-silent), one run on 4 shared cores paid again after 0.21, 0.53 and 0.79 s. Its p99 before, without the site and during its return were 999, 116 and 311 ms; 102, 39 and 335; and 25, 26 and 206.
The returning processes share the eight cores with the others here, so the last column needs separate machines before it says anything about the servers.

## A second site's power loss

`chaos lost-site-crash` tests [exclusion](startup-guard.md#exclude-then-restart) on real processes. A SIGKILL loses no write, so an agent in each node keeps the bytes that every write replaces until its file is synced.
At the power loss it lets a sync hang, restores those bytes, and blocks. Directory entries and torn writes are left to the simulator.

Two runs with 4 zones, twelve processes and the generator on four shared cores had no violation and no failed payment. Each figure is the time from the start of the processes until every zone paid again.

| Payments a second | Unsynced bytes lost | Current disk, s | Old disk, s | Empty disk, s |
| --- | --- | --- | --- | --- |
| 200 | 951 to 19,014 | 4.4, 6.9, 8.1 | 3.8, 5.0, 7.4 | 4.7, 5.4, 8.5 |
| 1,000 | 603 to 36,447 | 11.2, 11.4, 12.0 | 5.6, 6.2, 12.9 | 7.0, 8.5, 9.7 |

In all but one case payments resumed within 1.2 s of the node's readiness, and in that one after 3.7 s. The rest is its start and catch-up. 
### With real power losses

The question: do the bounds hold when a virtual machine's disk drops its unsynced writes, and the returning site has cores of its own? One model-run run of 79287051 had three sites, each with a zone server, a watchtower and a gateway of 4 cores, and a copy of the ledger.
Its 16 zones had 520,000 channels, and batching clients offered 10,000 payments a second, which is one triple's share of the peak. The first site was cut off for 113 s. It did not have the ledger's leader.

| Event | Without payments | Backlog cleared after | p99 of each second |
| --- | --- | --- | --- |
| None | | | 49 to 106 ms, and once 266 |
| The site goes silent | No whole second | 2 s | 709 and 266 ms, then 65 to 122 |
| A second site's server loses power | 10 s | Not before the next fault, 25 s later | |
| Its watchtower does | 9 s | 15 s | |
| Both do, and the server's disk is emptied | 12.5 s | 23 s | |
| The first site returns | None | | 224 and 369 ms, then 81 to 188, and 471 ms 39 s after the return |

Each pause includes 2.5 s until the process was started, without a class archive. The longest stall of any zone was 14.5 s. Of 2.0 million payments, 36 expired unpaid. Every receipt and balance was right.

## On separate machines

One model-run run of 1b005efe on the [full-size machines](where-the-time-goes.md), at 20,000 wallet payments a second with 250,000 merchants. A site with 3 servers, 3 watchtowers, 5 of the 16 gateway machines and a copy of the ledger was cut off silently for 25 s.
The rate was two thirds of the peak, because eleven gateway machines cannot carry more. Whether that copy led the ledger was not recorded.

| Seconds | Final a second | p50 of each second, ms | p99 of each second |
| --- | --- | --- | --- |
| The 22 before | 20,000 | 51 to 65 | 142 to 471 ms |
| The 25 without the site | 10,900 to 17,900 | 231 to 1,028 | 19 to 32 s |
| The first 20 after its return | 9,800 to 37,400 | Up to 4,700 | Falling from 19 s to 0.6 s |
| The last 23 | 20,000 | 66 to 106 | 184 to 507 ms |

The longest stall of any zone was 788 ms, within the bound of 1 s. Of 1.8 million payments 1,836 expired unpaid, and every receipt and balance was right.

**The p99 bound is missed by a factor of 100.** The slowest 1% of the payers waited 12.8 s for their connection, and under 0.2 s in the zones. So the limit is at the edge: the remaining gateways took 1,800 visits a second each, near their usual peak,
beside the reconnecting streams and repeated connections. No machine was sampled during the fault, so that cause is inferred. A stream also noticed a silent gateway only after 42 s, which is longer than the fault lasted.

**At the peak**, with c67d5d4a, the site of the ledger's leader was cut off for 30 s. The ledger had a new leader after 3.2 s. The longest stall of a zone was 3.2 s too, which misses the bound, and 29,573 of 3.0 million payments expired. Every balance was right.
The others completed 20,000 to 30,000 a second. This time the machines were sampled: the remaining gateways had 0.6 idle cores, and up to 4.7 threads waited for a core on a zone server. After the return, the median stayed at 0.6 to 1.6 s for 25 s, which is worse than during the loss.
So these 34 machines are too few for the peak on two sites, and a returning site's catch-up has no budget that protects the payments.

## The replicas' part

The guesses were that a new leader waits for the ledger, that a replica's catch-up starves the payments, and that leadership returns too early. The logs of a full-size run of d1e386f0, with a site cut off for 35 s, support none of them.

| Guess | Measured | Change |
| --- | --- | --- |
| A new leader waits for the ledger | The four groups that lost their leader had logged their last zone's start within 0.4 s of the first election. On virtual time, with the ledger's leader in the lost site, payments resumed 0.4 s after the cut in eight seeds | None |
| The stall is an election | The longest, 2.4 s, is measured at the wallets, and includes their connections. The zones' own slowest payments came 2 to 6 s after the elections: up to 1.9 s for the recipient's zone, and 2.6 s in the queue of a leader whose server had just taken over two more groups, and had 0.4 idle cores | See below |
| The catch-up needs a budget | Among the payments over 250 ms, the median commit took 38 and 51 ms in the second and third second after the return, against about 30 without the site, and then 8 to 15. One replica of nine installed a snapshot | Not built. A budget would delay the next row's handover |
| Leadership returns too early | It returned 56 to 83 s after the site. Until then two servers led two and three groups beside idle ones, and their queues reached 1.5 and 2 s. Any slow report or late sync restarts the wait of 30 s, and the logs do not show which did | A server that leads two groups more than the preferred replica's hands back after 10 s, unless that process has restarted, is in its backoff, or is much slower now. It does so once in 5 minutes. Tested on virtual time only |

Two further faults showed:

- **A link pulled its lost segments from the silent watchtower**, and waited 300 ms each time. A pull is now hedged after 60 ms, like a client's read. In eight seeds of `LostSiteTest`'s load, the slowest payment took 460 to 1,141 ms before, and 460 to 589 after.
- **A follower counted as ready once it had synced the log**, with up to 10 s of it still to apply, so a handover could stall the group for that long. It must now have applied what was committed 0.5 to 1 s ago. This was found by reading.

**Built and not kept:** a pause of 50 ms between a new leader's batches of stream tokens, to spread the CPU time of 28,000 resubscriptions. Four cores could not carry a load that would show it, with or without the change, so its gain is unknown.

## After the paced catch-up

Each column is one model-run run at full size, in which the site of the ledger's leader was cut off silently for 35 s. Every receipt and balance was right. The hosts differed, and so did the number of gateways, so the columns do not show one change's gain.

| | d1e386f0, 16 gateway machines | 3f058115, 33 gateway machines |
| --- | --- | --- |
| Failed | 413,913 of 3.3 million | 16,605 of 3.6 million |
| Final a second without the site, after its first 4 s | 15,000 to 33,000, mostly 21,000 | 22,000 to 37,000 |
| Each second's median without the site | 1 to 11 s | 0.1 to 1.6 s |
| The slowest 1% of the final payments waited for | A connection, 16.8 s | Retries after `overloaded`, 10.0 s |
| New leaders of the groups; of the ledger | Within about 1 s; 3 s | 0.8 and 1.0 s; 3.4 s |
| Leaders handed back, after the return | 56 to 83 s | 19, 28 and 51 s |
| The largest watchtower, GiB | 3.7 | 2.4 |
| The p99 after the return | 4.8 s at the run's end, after 53 s | 30 s for the first 24 s, and 178 ms after 52 s |

With enough gateways **the limit is a zone server that leads two groups**: up to 7.9 threads waited for a core there. The return is still worse than the loss. In its second second, the hot zone's leader judged itself slow, probably from the catch-up,
and handed over to the server that already led the lost site's group. That server then led three, and its queue reached 12 s. A server that answers `overloaded` should not be chosen as a successor; that was not built.

A third of the merchants' streams were on the lost gateways. A stream without traffic notices that only after 42 s, which is probably why the p99 during the loss falls by one second each second: those credits were verified after the return.
The generator fixes a payment's expiry before its visit connects, and the SDK when it signs, so real wallets would have had fewer expiries and longer waits.
