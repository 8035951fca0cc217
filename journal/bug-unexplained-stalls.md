# Unexplained stalls and one unexplained exit

**Open, not reproduced, and without a test. Found by** earlier test runs, and collected by a model-run review.

| Seen | Next step |
| --- | --- |
| Transfers stayed undecided beyond P4's 30 s in `lost-group`, `archive-outage` and a restart of all nodes, on busy machines | Time each from the heal on an idle machine. [The suite's own load](bug-starved-test-clusters.md) may be the cause |
| 5.1 s without outcomes, 4.3 s without a credit, and an election when a flood of connections closed | Keep the collector's logs, and dump the threads after 1 s without progress |
| A replica exited without a message in `till-outage.test.ts` | Repeat it under CPU load, keeping the exit code and any crash log |
