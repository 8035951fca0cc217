# What a visit costs its generator

The generator of `bench --clients wallets` took 1,840 µs of CPU a visit, as much as the servers, and its waits count as latency.
The aim was 1,000 µs, with no shortcut that a wallet or a merchant could not take, other than sharing a process.
