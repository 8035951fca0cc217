# Libraries for metrics and logs

The Prometheus output has 180 lines of our own, and the SLF4J backend 270. Both are plumbing, so libraries were tried in small programs beside them. The figures are model-run, on a busy machine, in CPU time of the calling thread.

| Library | Measured | Verdict |
| --- | --- | --- |
| Prometheus's Java client 1.4.3 | 35 to 38 ns an observation, against 17 to 18. It printed the gauge 100000000000000001 as `1.0E17` | Kept ours. The cost would not matter, but the library holds every value as a `double`, and prints `1.0` for 1. Gauges of money would lose their last digits, and scripts that read `/metrics` as integers would break |
| Logback 1.5.21 with its JSON encoder and asynchronous appender | The first logger takes 200, 200 and 220 ms, against 67, 70 and 76 | Kept ours. Every wallet command would be a sixth slower, and the documented fields would need an encoder of our own |

Logback's queue also limits events and not bytes, and does not report how long its output has been blocked, which a health check reads from `LogWriter`.
Neither library was run with a class archive, or inside a node.
