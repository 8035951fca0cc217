# History pages

## The problem

At full size, 6,000 shoppers a second read their last ten states. At half that load, pages took 47% of the watchtowers' CPU, about 1 ms each.
With 48 zones a block has about 20 entries, too few for the [first outline](history-index.md#a-stored-outline). So each state decoded and hashed
its whole block and that of its confirmation, and left both in a heap cache that every young collection copied.

## An outline for every block

Each block is now followed by its entries' offsets and checksums, its leaves, its nodes of height 2, and each 16 entries' path to the root. A state
takes three reads of the log, its confirmation two, and a path two hashes. `PageBenchmark` measures it.
