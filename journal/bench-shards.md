# Shards that meet

A shard's report held a log of every payment and the expected state of all 12.4 million accounts, since a payer and its merchant may be in different shards.
That is several megabytes by estimate, and only 1 MB could be fetched from a machine. The start was a guessed time, which a slow funding missed.
Each shard derived every account's key, and one process read all balances back.

| Option | Assessment |
| --- | --- |
| Shard by merchant, so that nothing needs joining | The busiest merchant's shard would make a sixth of all visits |
| Report only histograms of payers and of merchants | Loses the later of the two for each payment, and the exact balances |
| **Exchange the data over TCP, through shard 0** | Each round is also a barrier. A report of a short run has 70 KB |

A shard now derives only its own keys and the merchants', and checks its own accounts, which also brings the state hashes into a sharded run's check.
At full size, a later run with `--keep-balances` had its accounts after 12 to 22 s in the six shards that were looked at, against 3 minutes of funding.

The first full-size run began at its full rate, and the backlog from code that was not compiled yet lasted 40 s into the measured interval. The wallets' warm-up now ramps.

The stages of the slowest 1% are sums in buckets of the payer's latency that are 6% wide, so they add up across shards without a record of each payment.
