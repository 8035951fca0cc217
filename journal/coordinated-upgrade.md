# One coordinated stop

Peer protocol 4 replaced versions 2 and 3, so a network of 38d83f2c cannot upgrade node by node. The first release's procedure for such a stop had six manual steps.
The aim was one command, a pause under a minute, and no lost payment.

## Stop and start, or restart

| Option | Assessment |
| --- | --- |
| Stop the ledger, stop the others, wait for all, start all | The pause includes the slowest stop and two more round trips to each host. One unreachable host leaves everything stopped, or needs a rule to go on. Not built |
| **Restart all at once** | One shell command, the same as that of `operator restart`. Old and new processes refuse each other's greeting, which to both is a partition, and no promise depends on the absence of one |

The barrier's only use is a cold backup, which `--force` on a stopped network still allows. The command keeps no record: `GET /v1/node` tells which processes remain.

## What runs before the stop

`node --prepare` runs on each host with the installed release. 38d83f2c lacks the option, so a host without the new archive fails the command while payments still run.
It also writes the class archive, which would otherwise add its training run to the pause, and reads every file that a start reads.

## JVM options

The first idea was to renew `jvm.options` in `deployment/` and copy it to the hosts. But the runbooks tell operators to edit that file on the host, and a copy would have undone a raised `-Xmx`.
So each host renews its own. A new file carries its checksum, so no later release needs to know what this one wrote. The earlier releases' files are recognized by a frozen copy of their formulas.

## Measurements

Model-run, on 8 cores of a shared 32-core machine, with all nodes and the generator on those cores and other jobs beside them. The network was made and loaded by the real build of 38d83f2c:
three servers, three watchtowers, two gateways, TLS and 20,200 accounts. That build's `bench` paid for 70 s through the upgrade, and checked every receipt and balance.

| Zones; rate; clients | Machine's load | Final of offered | Longest stall | Healthy after |
| --- | --- | --- | --- | --- |
| 6; 500 a second; batch | 52 to 80 | 34,813 of 34,813 | 15.4 s | 18 s |
| 16; 500 a second; batch | 66 to 73 | 34,813 of 34,813 | 17.3 s | 20 s |
| 6; 100 a second; wallets, with 200 streams | 95 to 101 | 6,874 of 6,975 | 21.1 s | 21 s |

The 101 misses of the third run expired unpaid, with a known outcome: that pause was longer than their transfers' validity. No outcome was unknown, and every balance was right in all three runs.
In the first run the old processes stopped in 0.06 to 1.3 s, and the rest was the start of nine JVMs on those cores. These networks were a minute old. A start that loads millions of channels takes longer, and was not measured.

Two later model-run runs used `test-vectors/released/upgrade-under-load.py`, with the same network of 6 zones, and 500 batched payments a second for 120 s from 38d83f2c's `bench`. Other jobs had the rest of the machine.

| Target; CPUs | Final of offered | Longest stall | The command took |
| --- | --- | --- | --- |
| 87e117b2; 3 | 49,106 of 59,765 | 46.0 s | 73 s |
| 0875792c; 6 | 59,746 of 59,765 | 21.7 s | 32 s |

Every miss was abandoned unpaid, no outcome was unknown, and every balance was right. After each upgrade, wallets of 38d83f2c paid, paid an earlier reference no second time, and verified receipts and a fresh audit.
In the second run, `operator restart` then took 63 s, and all 99,849 payments around it were final, the slowest in 612 ms. In the first, that restart outlasted the script's load, which gave no result.
